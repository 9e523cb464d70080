//! A hub that knows the head of a ledger, and can get its page from no peer.

use weir_lib::{ApiResult, ErrorCode, HeadsPage, HeadsQuery, PageRequest, Queries};

use crate::landing::{commit_task, start_repository};
use crate::support::hubs::damage_stored_blob;
use crate::support::{Cluster, wait_until};

/// Returns a cluster whose `hub-2` serves, after both hubs have lost the page with a failed check.
fn lose_check_result() -> Cluster {
    const MESSAGE: &str = "4f0c1d7e-message";
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let runner = cluster.clone_with_token("runner", &["--check", "unit"]);
    let task = commit_task(&agent, "task", "task", "text");
    runner.run_json(&[
        "check",
        "set",
        &task,
        "unit",
        "failed",
        "--message",
        MESSAGE,
    ]);
    // These leaves would have further copies of the page.
    drop(runner);
    agent.kill_daemon();
    cluster.stop();
    std::fs::remove_dir_all(cluster.get_hub("hub-2").data_directory).unwrap();
    let directory = cluster.get_hub("hub-1").data_directory;
    damage_stored_blob(&directory, MESSAGE.as_bytes(), |bytes| bytes[0] ^= 1);
    cluster.run_cluster_command(&["up", "--timeout", "1"]);
    wait_until("hub-2 lists heads", || list_heads(&cluster, false).is_ok());
    cluster
}

fn list_heads(cluster: &Cluster, long: bool) -> ApiResult<HeadsPage> {
    let query = HeadsQuery {
        long,
        ..HeadsQuery::default()
    };
    (cluster.connect_http("hub-2")?).list_heads(&query, &PageRequest::default())
}

#[test]
fn hub_that_has_lost_a_check_result_fails_the_query() {
    let error = list_heads(&lose_check_result(), true).expect_err("the check's result is lost");
    assert_eq!(error.code, ErrorCode::Damaged, "{error}");
}

#[test]
fn clone_of_a_hub_that_has_lost_a_check_result_fails_the_query() {
    let cluster = lose_check_result();
    let agent = cluster.clone_pinned_agent("new", "hub-2");
    (agent.try_json(&["heads", "--long"])).expect_error(4, "damaged");
    // Other commands need no check result.
    agent.run_json(&["heads"]);
    agent.run_json(&["tag", "--list"]);
    commit_task(&agent, "later", "later", "text");

    cluster.stop();
    agent.kill_daemon();
    (agent.try_json(&["heads", "--long"])).expect_error(4, "damaged");
}
