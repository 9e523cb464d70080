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
use crate::support::{Cluster, run_git, wait_until, write_executable};

/// Restarts `server` so that `script` runs before each of its git processes.
fn restart_with_git_wrapper(
    cluster: &Cluster,
    server: &mut Server,
    persons: &[&Person],
    script: &str,
) {
    let directory = cluster.get_root().join("wrapper");
    fs::create_dir(&directory).unwrap();
    let wrapper = format!("#!/bin/sh\nPATH=${{PATH#*:}}\n{script}\nexec git \"$@\"\n");
    write_executable(&directory.join("git"), &wrapper);
    server.kill_process();
    let setup_script = format!("export PATH={directory:?}:$PATH");
    (server.process, server.url, _) = Server::spawn_in_shell(&server.leaf, &setup_script);
    for person in persons {
        let url = server.format_url(&person.token);
        person.run_git(&["remote", "set-url", "origin", &url]);
    }
}

/// Gives `alice` a commit on `topic` that is newer than any other, and leaves the lock of its push to expire.
fn start_unconfirmed_push(cluster: &Cluster, alice: &Person) {
    start_unconfirmed_push_to(cluster, alice, &["topic".to_owned()]);
}

fn start_unconfirmed_push_to(cluster: &Cluster, alice: &Person, branches: &[String]) {
    let seconds = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64 + 3600;
    let stream = String::from_iter(branches.iter().enumerate().map(|(index, branch)| format!(
        "commit refs/heads/{branch}\ncommitter A <a> {} +0000\ndata 0\nfrom refs/heads/main^0\nM 644 inline alice\ndata 0\n", seconds - index as i64
    )));
    run_git(&alice.directory, &["fast-import"], stream.as_bytes());
    // These are the requests of a server that is cut off while it sends the commit.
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
                branches: branches.iter().map(|name| (name.clone(), None)).collect(),
            };
            client
                .ask_leader(BranchRequest::Lock(request))
                .await
                .unwrap();
        }
    });
}

#[test]
fn push_that_arrives_after_its_lease_does_not_displace_a_confirmed_one() {
    let (cluster, _agent, server, alice) = start_repository(2);
    let bob = Person::clone_from(&cluster, &server, "bob", [&[], &[]]);
    let importer = cluster.clone_agent("importer", &[]);
    start_unconfirmed_push(&cluster, &alice);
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
fn repeat_of_a_late_push_and_a_push_that_has_checked_the_branch_do_not_both_succeed() {
    let (cluster, _agent, mut server, alice) = start_repository(2);
    let bob = Person::clone_from(&cluster, &server, "bob", [&[], &[]]);
    let importer = cluster.clone_agent("importer", &[]);
    // The server's git stops for at most 120 s between the check of a push and its write.
    let root = cluster.get_root();
    let script = format!(
        r#"case "$*" in *fast-export*)
            touch {root:?}/paused
            for _ in $(seq 1200); do [ -e {root:?}/resumed ] && break; sleep 0.1; done
        esac"#
    );
    restart_with_git_wrapper(&cluster, &mut server, &[&alice, &bob], &script);
    start_unconfirmed_push(&cluster, &alice);
    bob.commit_file("bob", "");

    let outcomes = std::thread::scope(|scope| {
        let push = scope.spawn(|| bob.try_git(&["push", "origin", "HEAD:refs/heads/topic"]));
        wait_until("the lease has expired, and the push is checked", || {
            root.join("paused").exists()
        });
        importer.run_json(&["git", "import", "../person", "--push"]);
        let marker_path = root.join("listed");
        let repeat = scope.spawn(|| {
            let hook = format!("#!/bin/sh\ntouch {:?}\n", root.join("listed"));
            fs::create_dir_all(alice.directory.join(".git/hooks")).unwrap();
            write_executable(&alice.directory.join(".git/hooks/pre-push"), &hook);
            alice.try_git(&["push", "origin", "topic"])
        });
        wait_until("the repeat has been shown the refs", || {
            marker_path.exists() || repeat.is_finished()
        });
        fs::write(root.join("resumed"), "").unwrap();
        [push, repeat].map(|thread| thread.join().unwrap())
    });
    let winners = ([(&bob, "HEAD"), (&alice, "topic")]
        .into_iter()
        .zip(&outcomes))
    .filter(|(_, outcome)| outcome.exit_status == Some(0))
    .map(|((person, name), _)| person.run_git(&["rev-parse", name]));
    assert_eq!(
        Vec::from_iter(winners),
        [bob.read_remote_ref("topic")],
        "{outcomes:?}"
    );
}

#[test]
fn late_push_is_recorded_by_the_next_listing_and_can_be_replaced_with_a_lease() {
    let (cluster, _agent, server, alice) = start_repository(2);
    let bob = Person::clone_from(&cluster, &server, "bob", [&[], &[]]);
    start_unconfirmed_push(&cluster, &alice);
    let importer = cluster.clone_agent("importer", &[]);
    importer.run_json(&["git", "import", "../person", "--push"]);
    wait_until("the lease has expired", || {
        let outcome = alice.try_git(&["push", "--dry-run", "origin", "topic"]);
        outcome.stderr.contains("Everything up-to-date")
    });
    bob.run_git(&["fetch"]);
    let git_id = bob.commit_file("bob", "");
    bob.run_git(&[
        "push",
        "--force-with-lease",
        "origin",
        "HEAD:refs/heads/topic",
    ]);
    assert_eq!(bob.read_remote_ref("topic"), git_id);
}

#[test]
fn listing_records_the_heads_of_a_large_push_together() {
    const BRANCH_COUNT: u64 = 100;
    let (cluster, _agent, _server, alice) = start_repository(2);
    let branches = Vec::from_iter((0..BRANCH_COUNT).map(|index| format!("b{index:03}")));
    start_unconfirmed_push_to(&cluster, &alice, &branches);
    let importer = cluster.clone_agent("importer", &[]);
    importer.run_json(&["git", "import", "../person", "--push"]);
    let get_commit_index = || {
        let status = cluster.wait_for_status("hub-1", "answers", |_| true);
        status.node.consensus.unwrap().commit_index
    };
    let first_index = get_commit_index();
    wait_until("the lease has expired", || {
        let outcome =
            alice.try_git(&["push", "--dry-run", "origin", "refs/heads/b*:refs/heads/b*"]);
        outcome.stderr.contains("Everything up-to-date")
    });
    let entry_count = get_commit_index() - first_index;
    assert!(entry_count < BRANCH_COUNT / 2, "entry_count={entry_count}");
}

#[test]
fn push_of_many_branches_starts_no_git_process_for_each() {
    const BRANCH_COUNT: usize = 200;
    let (cluster, _agent, mut server, person) = start_repository(2);
    let log_path = cluster.get_root().join("git.log");
    let script = format!("echo \"$*\" >> {log_path:?}");
    restart_with_git_wrapper(&cluster, &mut server, &[&person], &script);
    let stream = String::from_iter((0..BRANCH_COUNT).map(|index| {
        format!("commit refs/heads/b{index}\ncommitter A <a> {index} +0000\ndata 0\nfrom refs/heads/main^0\n")
    }));
    run_git(&person.directory, &["fast-import"], stream.as_bytes());
    fs::write(&log_path, "").unwrap();
    person.run_git(&["push", "--all"]);
    let log = fs::read_to_string(log_path).unwrap();
    assert!(log.lines().count() < BRANCH_COUNT / 2, "{log}");
    assert_eq!(person.list_remote_branches().len(), BRANCH_COUNT + 1);
}

#[test]
fn branch_with_a_commit_after_the_maximum_time_can_be_replaced_deleted_and_created_again() {
    let (_cluster, _agent, _server, person) = start_repository(2);
    let stream = "commit refs/heads/topic\ncommitter A <a> 300000000000 +0000\ndata 0\nfrom refs/heads/main^0\n";
    run_git(&person.directory, &["fast-import"], stream.as_bytes());
    person.run_git(&["push", "origin", "topic"]);
    for content in ["first", "second"] {
        let git_id = person.commit_file("file", content);
        person.run_git(&["push", "--force", "origin", "HEAD:refs/heads/topic"]);
        assert_eq!(person.read_remote_ref("topic"), git_id);
        person.run_git(&["push", "origin", ":topic"]);
        assert_eq!(person.list_remote_branches(), ["main"]);
    }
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
