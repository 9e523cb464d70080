//! Submodules through landings, commits of agents, reverts and HTTP writes.

use serde_json::json;

use crate::http::{Api, build_manifest};
use crate::support::{Agent, Cluster, CommandExt, get_string, run_git};

/// Imports a commit on `branch` that continues `parent` with the file `commands`. Returns its manifest.
pub fn import_commit(agent: &Agent, branch: &str, parent: Option<&str>, commands: &str) -> String {
    let parent = parent.map_or(String::new(), |name| format!("from refs/heads/{name}^0\n"));
    let stream = format!(
        "commit refs/heads/{branch}\ncommitter A <a> 1 +0000\ndata 0\n{parent}{commands}\n"
    );
    let mut command = agent.build_command(&[
        "--json",
        "git",
        "import",
        "-",
        "--allow-missing-done",
        "--push",
    ]);
    let report = command.run_with_input(stream.as_bytes()).expect_json();
    get_string(&report["branches"][0], "id")
}

pub fn format_submodule(number: usize) -> String {
    format!("M 160000 {number:040} lib\n")
}

/// Returns the number of the commit of the submodule `lib` in an export of `branch`.
pub fn read_submodule(agent: &Agent, branch: &str) -> Option<usize> {
    agent.run_json(&["pull"]);
    agent.run_json(&["git", "export", "../exported"]);
    let listing = run_git(
        &agent.directory.join("../exported"),
        &["ls-tree", branch, "lib"],
        b"",
    );
    Some(
        listing.strip_prefix("160000 commit ")?[..40]
            .parse()
            .unwrap(),
    )
}

pub fn start_repository(commands: &str) -> (Cluster, Agent) {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    import_commit(
        &agent,
        "main",
        None,
        &format!("M 644 inline file\ndata 0\n{commands}"),
    );
    (cluster, agent)
}

#[test]
fn a_task_with_files_where_main_has_gained_a_submodule_conflicts() {
    let (_cluster, agent) = start_repository("");
    agent.run_json(&["checkout", "main", "--new-branch", "task"]);
    agent.write_file("lib/notes", "notes");
    agent.commit_and_push("Add notes");
    import_commit(&agent, "main", Some("main"), &format_submodule(1));

    agent.try_json(&["land"]).expect_error(3, "merge_conflict");
    assert_eq!(read_submodule(&agent, "main"), Some(1));
    std::fs::rename(agent.directory.join("lib"), agent.directory.join("docs")).unwrap();
    agent.run_json(&["resolve", "lib"]);
    agent.commit_and_push("Move the notes");
    agent.run_json(&["land"]);
    assert_eq!(read_submodule(&agent, "main"), Some(1));
}

#[test]
fn a_submodule_that_an_agent_replaced_conflicts_with_its_update_and_can_be_restored() {
    let (_cluster, agent) = start_repository(&format_submodule(1));
    import_commit(&agent, "update", Some("main"), &format_submodule(2));
    agent.run_json(&["checkout", "main"]);
    agent.write_file("lib/code", "vendored");
    agent.commit_and_push("Vendor lib");
    assert_eq!(read_submodule(&agent, "main"), None);
    agent
        .try_json(&["merge", "update"])
        .expect_error(3, "merge_conflict");
    agent.run_json(&["merge", "--abort"]);

    import_commit(
        &agent,
        "main",
        Some("main"),
        &format!("D lib\n{}", format_submodule(1)),
    );
    assert_eq!(read_submodule(&agent, "main"), Some(1));
}

#[test]
fn revert_and_cherry_pick_change_submodules() {
    let (_cluster, agent) = start_repository(&format_submodule(1));
    let update_id = import_commit(&agent, "main", Some("main"), &format_submodule(2));
    agent.run_json(&["checkout", "main"]);
    agent.run_json(&["revert", &update_id, "--push"]);
    assert_eq!(read_submodule(&agent, "main"), Some(1));
    agent.run_json(&["cherry-pick", &update_id, "--push"]);
    assert_eq!(read_submodule(&agent, "main"), Some(2));

    import_commit(&agent, "main", Some("main"), &format_submodule(3));
    agent.run_json(&["checkout", "main"]);
    agent
        .try_json(&["revert", &update_id])
        .expect_error(3, "merge_conflict");
}

#[test]
fn http_writes_do_not_hide_a_conflict_of_submodules() {
    let (cluster, agent) = start_repository(&format_submodule(1));
    let api = Api::connect(&cluster, "hub-1");
    // A write with its own baseline has no list of submodules.
    let write_file = |branch: &str, parent: &str| {
        let mut document = build_manifest(
            &[parent],
            "Write",
            json!([{"path": branch, "mode": "file", "text": ""}]),
        );
        document["branch"] = branch.into();
        api.push_manifest(&document)
    };
    let task_id = import_commit(&agent, "task", Some("main"), &format_submodule(2));
    let main_id = import_commit(&agent, "main", Some("main"), &format_submodule(3));

    let mut merge = build_manifest(&[&task_id, &main_id], "Merge", json!([]));
    for baseline in [task_id.as_str(), "auto"] {
        merge["baseline"] = baseline.into();
        let reply = api.post_json("/v1/manifests", &merge);
        assert_eq!(reply.status, 400, "{}", reply.parse_json());
        assert!(reply.parse_json().to_string().contains("submodule lib"));
    }

    let child = build_manifest(&[&task_id], "Write", json!([]));
    let child_id = get_string(
        &api.post_json("/v1/manifests?dry_run=true", &child)
            .expect_json(),
        "id",
    );
    let merge = build_manifest(&[&child_id, &main_id], "Merge", json!([]));
    assert_eq!(
        api.post_json("/v1/push", &json!({"manifests": [merge, child]}))
            .status,
        400
    );

    write_file("main", &main_id);
    let request = json!({"source": write_file("task", &task_id), "branch": "main"});
    let reply = api.post_json("/v1/landings", &request);
    assert_eq!(
        reply.parse_json()["error"]["code"],
        "merge_conflict",
        "{}",
        reply.parse_json()
    );
}

#[test]
fn a_scoped_leaf_reverts_offline_if_gitmodules_describes_no_submodule() {
    for content in ["", "[submodule \"removed\"]\n"] {
        let length = content.len();
        let (cluster, agent) = start_repository(&format!(
            "M 644 inline .gitmodules\ndata {length}\n{content}"
        ));
        agent.run_json(&["checkout", "main"]);
        for index in 0..80 {
            agent.write_file("file", index.to_string());
            // Only the revert of a new file needs the list of submodules.
            agent.write_file(format!("new-{index}"), "");
            agent.commit_and_push("Count");
        }
        let scoped = cluster.clone_agent("scoped", &["--branch", "main", "--depth", "3"]);
        cluster.stop();
        scoped.run_json(&["--timeout", "10", "revert", "main"]);
        assert_eq!(scoped.read_file("file"), "78");
    }
}

#[test]
fn a_deferred_http_merge_with_a_conflict_of_submodules_lands_only_once_it_is_resolved() {
    // The merge on `main` would be a fast-forward.
    for branch in ["task", "main"] {
        let (cluster, agent) = start_repository(&format_submodule(1));
        let api = Api::connect(&cluster, "hub-1");
        let task_id = import_commit(&agent, "task", Some("main"), &format_submodule(2));
        let main_id = import_commit(&agent, "main", Some("main"), &format_submodule(3));
        let mut child = build_manifest(&[&task_id], "Write", json!([]));
        child["branch"] = "task".into();
        let reply = api.post_json("/v1/manifests?dry_run=true", &child);
        let child_id = get_string(&reply.expect_json(), "id");
        let mut parents = [child_id.as_str(), &main_id];
        parents.rotate_left(usize::from(branch == "main"));
        let entries = json!([{"path": "notes", "mode": "file", "text": "notes"}]);
        let mut merge = build_manifest(&parents, "Merge", entries);
        merge["branch"] = branch.into();
        let merge_id = get_string(&api.post_json("/v1/manifests", &merge).parse_json(), "id");
        api.push_manifest(&child);
        agent.run_json(&["wait", &merge_id]);
        let request = json!({"source": merge_id, "branch": "main"});
        let reply = api.post_json("/v1/landings", &request).parse_json();
        assert_eq!(reply["error"]["code"], "invalid_state", "{reply}");
        assert!(get_string(&reply["error"], "message").contains("submodule lib"));
        assert_eq!(read_submodule(&agent, "main"), Some(3));

        agent.run_json(&["checkout", &child_id, "--new-branch", "resolved"]);
        // The written merge has the submodule of its own branch.
        for (id, is_conflict) in [(&main_id, true), (&merge_id, branch == "main")] {
            let outcome = agent.try_json(&["merge", id]);
            if is_conflict {
                outcome.expect_error(3, "merge_conflict");
                agent.run_json(&["resolve", "lib"]);
                agent.run_json(&["commit"]);
            }
        }
        agent.run_json(&["land"]);
        assert_eq!(read_submodule(&agent, "main"), Some(2));
        assert_eq!(agent.read_file("notes"), "notes");
    }
}

#[test]
fn a_rename_of_a_submodule_conflicts_with_its_deletion_and_with_another_rename() {
    let format_rename = |path: &str| format!("D lib\n{}", format_submodule(1).replace("lib", path));
    let deletion = || "D lib\n".to_owned();
    for (task_commands, main_commands, is_conflict) in [
        (format_rename("new"), deletion(), true),
        (deletion(), format_rename("new"), true),
        (format_rename("new"), format_rename("other"), true),
        (format_rename("new"), format_rename("new"), false),
    ] {
        let (_cluster, agent) = start_repository(&format_submodule(1));
        let task_commands = task_commands + "M 644 inline notes\ndata 0\n";
        import_commit(&agent, "task", Some("main"), &task_commands);
        import_commit(&agent, "main", Some("main"), &main_commands);
        agent.run_json(&["checkout", "task"]);
        if is_conflict {
            agent.try_json(&["land"]).expect_error(3, "merge_conflict");
            agent.run_json(&["resolve", "lib"]);
            agent.run_json(&["commit"]);
        }
        agent.run_json(&["land"]);
        agent.run_json(&["git", "export", "../exported"]);
        let arguments = ["ls-tree", "--name-only", "main", "lib", "new", "other"];
        let paths = run_git(&agent.directory.join("../exported"), &arguments, b"");
        let expected = if task_commands.contains("new") {
            "new"
        } else {
            ""
        };
        assert_eq!(paths.trim(), expected, "{task_commands}");
    }
}

/// Returns whether a scoped leaf without a hub reverts a commit that writes `path`, if no commit lists the submodules.
fn can_revert_offline_without_list(path: &str) -> bool {
    let (cluster, agent) = start_repository("");
    agent.run_json(&["checkout", "main"]);
    agent.write_file(".gitmodules", "[submodule \"removed\"]\n");
    for index in 0..80 {
        agent.write_file("file", index.to_string());
        agent.run_json(&["commit", "-m", "Count"]);
    }
    agent.write_file(path, "last");
    agent.commit_and_push("Last");
    let scoped = cluster.clone_agent(
        "scoped",
        &["--branch", "main", "--depth", "3", "--no-daemon"],
    );
    cluster.stop();
    scoped
        .run(&["--timeout", "10", "revert", "HEAD"])
        .exit_status
        == Some(0)
}

#[test]
fn a_scoped_leaf_reverts_an_edit_offline_although_no_commit_lists_the_submodules() {
    assert!(can_revert_offline_without_list("file"));
}

#[test]
fn scoped_leaf_reverts_a_new_file_offline_after_an_agent_has_added_gitmodules() {
    assert!(can_revert_offline_without_list("new"));
}

#[test]
fn task_whose_landed_submodule_change_was_reverted_is_refused_until_that_is_restored() {
    let (_cluster, agent) = start_repository(&format_submodule(1));
    import_commit(&agent, "update", Some("main"), &format_submodule(2));
    agent.run_json(&["checkout", "update"]);
    agent.run_json(&["land"]);
    let landing_id = get_string(&agent.run_json(&["show", "main"]), "id");
    agent.run_json(&["revert", &landing_id, "--push"]);
    agent.run_json(&["checkout", "update"]);
    agent.write_file("fix", "needs the update");
    let fix_id = agent.commit_and_push("Fix the update");
    let outcome = agent.run(&["land"]);
    assert_eq!(outcome.exit_status, Some(1));
    assert!(
        outcome.stderr.contains("reverted in lib"),
        "{}",
        outcome.stderr
    );

    agent.run_json(&["checkout", "main", "--new-branch", "restored"]);
    agent.run_json(&["cherry-pick", &landing_id]);
    agent.run_json(&["merge", &fix_id]);
    agent.run_json(&["land"]);
    assert_eq!(read_submodule(&agent, "main"), Some(2));
}

#[test]
fn task_whose_landed_submodule_was_updated_or_renamed_lands_again() {
    for commands in [format_submodule(2), "R lib moved\n".to_owned()] {
        let (_cluster, agent) = start_repository("");
        import_commit(&agent, "task", Some("main"), &format_submodule(1));
        agent.run_json(&["checkout", "task"]);
        agent.run_json(&["land"]);
        import_commit(&agent, "main", Some("main"), &commands);
        agent.run_json(&["checkout", "task"]);
        agent.write_file("fix", "content");
        agent.commit_and_push("Continue the task");
        agent.run_json(&["land"]);
        assert_eq!(
            agent.run(&["cat", "main", "fix"]).expect_success(),
            "content"
        );
    }
}

#[test]
fn scoped_leaf_that_added_gitmodules_reverts_a_new_file_offline() {
    let (cluster, agent) = start_repository("");
    agent.run_json(&["checkout", "main"]);
    for index in 0..80 {
        agent.write_file("file", index.to_string());
        agent.run_json(&["commit", "-m", "Count"]);
    }
    agent.run_json(&["push"]);
    let options = ["--branch", "main", "--depth", "3", "--no-daemon"];
    let scoped = cluster.clone_agent("scoped", &options);
    for path in [".gitmodules", "new"] {
        scoped.write_file(path, "[submodule \"removed\"]\n");
        scoped.run_json(&["commit", "-m", path]);
    }
    cluster.stop();
    let outcome = scoped.run(&["--timeout", "10", "revert", "HEAD"]);
    assert_eq!(
        outcome.exit_status,
        Some(0),
        "the revert searches the history for submodules"
    );
}
