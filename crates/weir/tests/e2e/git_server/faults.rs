//! A git server beside hubs that are cut off or without their data, and without resources.

use std::fs;
use std::time::Duration;

use weir_format::Lane;
use weir_node::{AdminConfig, WireClient};
use weir_protocol::{BranchRequest, LockAction, LockRequest, NodeState};

use super::branches::list_open_heads;
use super::{Person, Server, start_repository};
use crate::support::hubs::block_on;
use crate::support::proxy::Network;
use crate::support::{Cluster, run_git, wait_until};

#[test]
fn push_that_arrives_after_its_lease_does_not_displace_a_confirmed_one() {
    let (cluster, _agent, server, alice) = start_repository(2);
    let bob = Person::clone_from(&cluster, &server, "bob", [&[], &[]]);
    let importer = cluster.clone_agent("importer", &[]);
    // Alice's commit is newer than both of Bob's.
    let seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + 3600;
    let stream = format!(
        "commit refs/heads/topic\ncommitter A <a> {seconds} +0000\ndata 0\nfrom refs/heads/main^0\nM 644 inline alice\ndata 0\n"
    );
    run_git(&alice.directory, &["fast-import"], stream.as_bytes());
    // These are the requests of a server that is cut off while it sends her commit.
    let config = cluster.load_client_config();
    block_on(async {
        let connection = WireClient::connect(&config, &config.hubs[0], "server", Lane::Small);
        let (mut client, _) = connection.await.unwrap();
        for action in [
            LockAction::Acquire,
            LockAction::ReserveTime(seconds * 1_000_000),
        ] {
            let request = LockRequest {
                owner: 1,
                action,
                branches: vec![("topic".to_owned(), None)],
            };
            client
                .ask_leader(BranchRequest::Lock(request))
                .await
                .unwrap();
        }
    });
    for content in ["1", "2"] {
        bob.commit_file("bob", content);
        bob.run_git(&["push", "origin", "HEAD:refs/heads/topic"]);
    }

    importer.run_json(&["git", "import", "../person", "--push"]);
    assert_eq!(list_open_heads(&server.leaf, "topic").len(), 2);
    assert_eq!(
        bob.read_remote_ref("topic"),
        bob.run_git(&["rev-parse", "HEAD"])
    );
    alice.expect_failure(&["push", "origin", "topic"], "[rejected]");
}

#[test]
fn revoked_token_is_refused_beside_a_hub_without_its_data() {
    let cluster = Cluster::start(3);
    let network = Network::interpose(&cluster);
    let agent = cluster.clone_with_token("agent", &[]);
    agent.write_file("file", "");
    agent.commit_and_push("Start");
    let server = Server::start(&cluster, "server");
    let secret = cluster.read_client_setting("token");
    let person = Person::clone_with_secret(&cluster, &server, "person", &secret, &[]);
    cluster
        .run_admin_command(&["token", "revoke", "default"])
        .expect_json();
    // The server keeps its hub until that fails, so one of these is it.
    let config = AdminConfig::load(&cluster.get_directory().join("admin.toml"))
        .unwrap()
        .client;
    for hub in &config.hubs {
        let name = &hub.name;
        cluster.kill_hub(name);
        fs::remove_dir_all(cluster.get_directory().join(format!("{name}.data"))).unwrap();
        fs::remove_file(cluster.get_directory().join(format!("{name}.position"))).unwrap();
        network.isolate_hub(name);
        let process = cluster.spawn_hub(name);
        wait_until("the hub is recovering", || {
            let result = block_on(WireClient::connect(&config, hub, "probe", Lane::Small));
            result.is_ok_and(|(_, state)| state == NodeState::Recovering)
        });
        person.expect_failure(&["ls-remote"], "Authentication failed");
        drop(process);
        network.heal();
        cluster.restart();
        cluster.run_cluster_command(&["wait"]).expect_success();
    }
}

#[test]
fn server_outlives_the_exhaustion_of_its_descriptors() {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let (_cluster, _agent, mut server, person) = start_repository(2);
    let (pid, limit) = (
        Pid::from_child(&server.process),
        getrlimit(Resource::Nofile),
    );
    let low_limit = Rlimit {
        current: Some(3),
        ..limit
    };
    let limit = prlimit(Some(pid), Resource::Nofile, low_limit).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(server.process.try_wait().unwrap(), None);
    prlimit(Some(pid), Resource::Nofile, limit).unwrap();
    assert_eq!(person.list_remote_branches(), ["main"]);
}
