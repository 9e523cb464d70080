//! Commands that meet a commit which is only in the outbox of another tree, whose token the hubs refuse (I16).

use super::support::{Host, Sandbox};
use crate::support::{CommandExt, get_string};

/// Adds the trees `refused`, with a read-only token, and `other`.
fn add_sandboxes(host: &Host) -> [Sandbox; 2] {
    [("refused", &["--read-only"][..]), ("other", &[])]
        .map(|(name, options)| host.add_sandbox_with(name, options, None))
}

/// Pushes a commit of the file `branch` as the start of that branch, and returns its id.
fn push_branch(sandbox: &Sandbox, branch: &str) -> String {
    sandbox.run_json(&format!("checkout main --new-branch {branch}"));
    sandbox.commit_file(branch, "pushed", "--push")
}

#[track_caller]
fn assert_unpublished(host: &Host, id: &str) {
    (host.remote.try_json(&["--timeout=0.3", "wait", id])).expect_error(4, "timeout");
}

#[test]
fn a_merge_of_all_heads_that_waits_for_another_tree_names_no_commit() {
    let Some(host) = Host::start() else { return };
    let [refused, other] = add_sandboxes(&host);
    push_branch(&other, "task");
    refused.run_json("checkout task");
    let withheld_id = refused.commit_file("file", "withheld", "");
    // With no published open head, nothing can replace the withheld one.
    let own_id = other.commit_file("own", "1", "");
    other.run_json("close HEAD --push");

    for options in ["", "-m Merge --push"] {
        let outcome = other.try_json(&format!("--timeout 1 merge --all-heads {options}"));
        let error = outcome.expect_error(4, "timeout");
        assert!(
            get_string(&error, "message").contains("has not pushed"),
            "{error}"
        );
        assert_eq!(error.get("id"), None, "{error}");
        assert_eq!(other.run_json("status")["id"], own_id);
        other.run_script("test ! -e file");
    }
    assert_unpublished(&host, &withheld_id);
}

#[test]
fn a_branch_name_leaves_out_a_commit_that_stays_withheld() {
    let Some(host) = Host::start() else { return };
    let [refused, other] = add_sandboxes(&host);
    let base_id = push_branch(&other, "task");
    refused.run_json("checkout task");
    refused.commit_file("file", "first", "");
    let withheld_id = refused.commit_file("file", "second", "");

    assert_eq!(other.run_json("checkout task")["id"], base_id);
    let own_id = other.commit_file("own", "1", "--push");
    refused.commit_file("file", "newest", "");
    assert_eq!(other.run_json("merge --all-heads --push")["id"], own_id);
    let result = other.run_json("checkout task");
    assert_eq!(
        (&result["id"], result.get("head_count")),
        (&own_id.into(), None)
    );
    assert_unpublished(&host, &withheld_id);
}

#[test]
fn a_close_does_not_push_the_closing_manifest_of_another_tree() {
    let Some(host) = Host::start() else { return };
    let [refused, other] = add_sandboxes(&host);
    for (branch, is_named_by_id) in [("first", true), ("second", false)] {
        let head_id = push_branch(&other, branch);
        let withheld_id = get_string(&refused.run_json(&format!("close {branch}")), "id");

        let revision = if is_named_by_id { &head_id } else { branch };
        let id = get_string(&other.run_json(&format!("close {revision} --push")), "id");
        assert_ne!(id, withheld_id);
        assert_eq!(host.find_pusher(&id), "other");
        assert_eq!(other.run_json(&format!("close {head_id}"))["id"], id);
        assert_unpublished(&host, &withheld_id);
    }
}

#[test]
fn a_tree_builds_on_its_merge_although_another_has_made_the_same() {
    let Some(host) = Host::start() else { return };
    let [refused, other] = add_sandboxes(&host);
    push_branch(&other, "side");
    push_branch(&other, "task");
    refused.run_json("checkout task");
    let merge_id = get_string(&refused.run_json("merge side"), "id");

    assert_eq!(other.run_json("merge side")["id"], merge_id);
    let id = other.commit_file("file", "1", "--push");
    assert_eq!(
        [&merge_id, &id].map(|id| host.find_pusher(id)),
        ["other"; 2]
    );
}

#[test]
fn a_new_tree_does_not_start_at_a_commit_of_another_token() {
    let Some(host) = Host::start() else { return };
    // The leaf's own token is read-only.
    host.leaf.write_file("file", "withheld");
    let result = (host.leaf).run_json(&["commit", "-m", "Withheld", "--branch", "task"]);
    let token_path = host.create_token("new", &[]);
    let mut command = (host.leaf).build_command(&["--json", "--timeout=3", "worktree", "add"]);
    command.args(["--mount", "../new", "task", "--token-file", &token_path]);
    let error = command.run().expect_error(4, "timeout");
    assert!(
        get_string(&error, "message").contains("has not pushed"),
        "{error}"
    );
    assert!(!host.cluster.get_root().join("new").exists());
    assert_eq!(host.count_stored_tokens(), 0);
    assert_unpublished(&host, &get_string(&result, "id"));

    (host
        .cluster
        .run_admin_command(&["branch", "unprotect", "main"]))
    .expect_success();
    host.leaf.run_json(&["pull"]);
    let refused = host.add_sandbox_with("refused", &["--read-only"], None);
    let main_id = refused.run_json("status")["id"].clone();
    refused.commit_file("file", "withheld", "");
    assert_eq!(host.add_sandbox("other").run_json("status")["id"], main_id);
}
