//! The cancellation of a fork that one command has closed, and another completes.

use super::commit_file;
use crate::landing::start_repository;
use crate::support::{Cluster, get_string};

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
