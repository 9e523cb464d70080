//! Requests that arrive after their client has repeated them.

use std::time::Duration;

use serde_json::json;

use crate::http::Api;
use crate::support::{Cluster, collect_field, get_string, wait_until};

/// Returns whether a landing on a connection that was idle since before an `unprotect` of `branch` protects it again.
fn is_protected_by_delayed_landing(cluster: &Cluster, branch: &str) -> bool {
    let agent = cluster.clone_agent(branch, &["--no-daemon"]);
    agent.write_file("file", "");
    let commit = agent.run_json(&["commit", "-m", "Add", "--branch", branch, "--push"]);
    let request = json!({"source": get_string(&commit, "id"), "branch": branch});
    let is_protected = |api: &Api| {
        let list = api.get("/v1/branches").expect_json();
        collect_field(&list["branches"], "name").contains(&branch.into())
    };
    // A hub cannot tell the next request on this connection from one whose packets have been dropped since this response.
    let idle_api = Api::connect(cluster, "hub-1");
    assert!(!is_protected(&idle_api));
    std::thread::sleep(Duration::from_secs(1));

    let api = Api::connect(cluster, "hub-2");
    wait_until("the repeated request has landed", || {
        api.post_json("/v1/landings", &request).status == 200
    });
    (cluster.run_admin_command(&["branch", "unprotect", branch])).expect_success();
    wait_until("the branch is unprotected", || !is_protected(&api));
    if idle_api.post_json("/v1/landings", &request).status == 200 {
        wait_until("the branch is protected", || is_protected(&api));
    }
    let is_protected_by_copy = is_protected(&api);
    wait_until("a new request has landed", || {
        idle_api.post_json("/v1/landings", &request).status == 200
    });
    wait_until("the branch is protected", || is_protected(&api));
    (cluster.run_admin_command(&["branch", "unprotect", branch])).expect_success();
    agent.run_json(&["land", "--into", branch]);
    wait_until("the leaf has protected the branch", || is_protected(&api));
    is_protected_by_copy
}

#[test]
fn delayed_copy_of_a_landing_does_not_undo_a_later_unprotect() {
    let cluster = Cluster::start(2);
    // A hub that is briefly without a leader refuses the copy too.
    for attempt in 0..5 {
        assert!(
            !is_protected_by_delayed_landing(&cluster, &format!("release-{attempt}")),
            "a delayed landing protects the branch again"
        );
    }
}
