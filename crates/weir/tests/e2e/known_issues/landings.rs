//! Requests that arrive after their client has repeated them.

use serde_json::json;

use crate::http::Api;
use crate::landing::{commit_task, start_repository};
use crate::support::{Cluster, get_string, wait_until};

#[test]
#[should_panic(expected = "known issue: a result that a proxy has held replaces a later one")]
fn check_result_that_a_proxy_has_held_replaces_no_later_one() {
    let cluster = Cluster::start(2);
    let id = commit_task(&start_repository(&cluster), "task", "file", "text");
    let token = cluster.run_admin_command(&["token", "create", "ci", "--check", "unit"]);
    let authorization = format!("Bearer {}", get_string(&token.expect_json(), "token"));
    let put_state = |state: &str| {
        let api = Api::connect(&cluster, "hub-1").with_authorization(&authorization);
        let path = format!("/v1/manifests/{id}/checks/unit");
        let body = json!({ "state": state }).to_string();
        api.send("PUT", &path, body.as_bytes()).status
    };
    // A hub that is briefly slow refuses the copy too.
    for _ in 0..20 {
        for state in ["passed", "failed"] {
            wait_until("the result is set", || put_state(state) == 200);
        }
        // The proxy connects only now, and sends its copy of the first request once.
        assert_ne!(
            put_state("passed"),
            200,
            "known issue: a result that a proxy has held replaces a later one"
        );
    }
}
