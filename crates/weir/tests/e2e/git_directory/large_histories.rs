//! Tasks with more commits than `.git` takes.

use std::process::Stdio;

use serde_json::json;

use super::{GitUser, start_project};
use crate::http::{Api, build_manifest};
use crate::support::{get_string, wait_until};

#[test]
fn merge_of_over_a_thousand_heads_has_one_root() {
    let (cluster, alice) = start_project();
    let base_id = get_string(&alice.run_json(&["status"]), "id");
    let manifests = Vec::from_iter((0..1500).map(|index| {
        let mut manifest = build_manifest(&[&base_id], &index.to_string(), json!([]));
        manifest["branch"] = "shared".into();
        manifest
    }));
    Api::connect(&cluster, "hub-1")
        .post_json("/v1/push", &json!({"manifests": manifests}))
        .expect_json();
    alice.run_json(&["pull"]);
    alice.run_json(&["checkout", "shared"]);
    alice.run_git("status");
    let mut merge = alice
        .build_command(&["merge", "--all-heads"])
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    wait_until("the merge has ended", || {
        merge.try_wait().unwrap().is_some()
    });
    assert!(merge.wait().unwrap().success());
    assert_eq!(
        alice.run_git("--no-replace-objects rev-list --count --max-parents=0 HEAD"),
        "1"
    );
}

#[test]
fn commit_beyond_the_limit_of_the_history_leaves_the_earlier_ids() {
    let (cluster, alice) = start_project();
    let mut id = get_string(&alice.run_json(&["status"]), "id");
    let api = Api::connect(&cluster, "hub-1");
    for index in 0..120 {
        let manifest = build_manifest(&[&id], &index.to_string(), json!([]));
        id = api.push_manifest(&manifest);
    }
    alice.run_json(&["checkout", &id]);
    let expected_ids = alice.run_git("rev-list HEAD");
    assert!(expected_ids.split(' ').count() < 110);
    for index in 1..4 {
        alice.write_file("library.txt", index.to_string());
        alice.run_json(&["commit", "-m", "Next"]);
        assert_eq!(
            alice.run_git(&format!("rev-list HEAD~{index}")),
            expected_ids
        );
    }
}
