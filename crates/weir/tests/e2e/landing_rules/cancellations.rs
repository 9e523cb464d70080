//! The cancellation of a fork that one command has closed, and another completes.

use super::commit_file;
use crate::landing::start_repository;
use crate::reclone::restored_hubs::{create_backup, restore_hubs};
use crate::support::{Cluster, get_string, wait_until};

#[test]
fn close_is_confirmed_by_a_scoped_leaf_that_lacks_the_closing_manifest() {
    let cluster = Cluster::start(5);
    let _founder = start_repository(&cluster);
    let scope = ["--branch", "main", "--depth", "1"];
    let agent = cluster.clone_agent("agent", &scope);
    let fork = commit_file(&agent, "fork");
    for hub in ["hub-3", "hub-4", "hub-5"] {
        cluster.kill_hub(hub);
    }
    let arguments = ["close", &fork, "--push"];
    let error = agent
        .try_json(&arguments)
        .expect_error(4, "outcome_unknown");
    cluster.restart();
    cluster.run_cluster_command(&["wait"]).expect_success();
    agent.run_json(&["reclone"]);
    let result = agent.run_json(&arguments);
    assert_eq!(result["cancelled"], true);
    assert_eq!(get_string(&result, "id"), get_string(&error, "id"));

    let other = cluster.clone_agent("other", &scope);
    assert_eq!(other.run_json(&arguments)["cancelled"], true);
}

#[test]
fn close_that_a_reclone_and_a_restore_have_lost_fails_one_push_and_can_be_repeated() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    (cluster.run_admin_command(&["branch", "protect", "main"])).expect_success();
    let scope = ["--branch", "main", "--depth", "1"];
    let [pusher, closer] = ["pusher", "closer"].map(|name| cluster.clone_agent(name, &scope));
    let forks = [(&pusher, "first"), (&closer, "second")].map(|(agent, path)| {
        let fork = commit_file(agent, path);
        founder.run_json(&["wait", &fork]);
        (agent, fork)
    });
    founder.run_json(&["daemon", "stop"]);
    create_backup(&cluster);
    for (agent, fork) in &forks {
        agent.run_json(&["close", fork]);
        agent.run_json(&["checkout", "main"]);
        wait_until("the daemon has sent the close", || {
            agent.try_json(&["reclone"]).exit_status == Some(0)
        });
    }
    restore_hubs(&cluster);
    let error = pusher
        .try_json(&["push"])
        .expect_error(1, "history_missing");
    assert!(
        get_string(&error, "message").contains(&forks[0].1[..12]),
        "{error}"
    );
    pusher.run_json(&["push"]);
    for (agent, fork) in &forks {
        let result = agent.run_json(&["close", fork, "--push"]);
        assert_eq!(result["cancelled"], true);
        agent.run_json(&["push"]);
    }
}
