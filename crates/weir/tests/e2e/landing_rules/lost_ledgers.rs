//! A hub that knows the head of a ledger, and can get its page from no peer.

use crate::landing::{commit_task, start_repository};
use crate::support::hubs::damage_stored_blob;
use crate::support::{Cluster, wait_until};

#[test]
fn hub_that_has_lost_a_check_result_fails_the_query() {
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
    let list_heads = |long| {
        let query = weir_lib::HeadsQuery {
            long,
            ..Default::default()
        };
        weir_lib::Queries::list_heads(&cluster.connect_http("hub-2")?, &query, &Default::default())
    };
    wait_until("hub-2 lists heads", || list_heads(false).is_ok());
    let error = list_heads(true).expect_err("the check's result is lost");
    assert_eq!(error.code, weir_lib::ErrorCode::Damaged, "{error}");
}
