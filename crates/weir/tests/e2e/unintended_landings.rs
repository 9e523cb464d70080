//! A protected branch gains and loses only what a command asked for.

mod implied;

use serde_json::json;

use crate::landing::{commit_task, land_task, list_main_files, start_repository};
use crate::support::{Agent, Cluster, get_string, run_git, wait_until};

/// Returns the founder, which has landed the file `theirs`, and an agent whose `land` of `ours` has a conflict in `config`.
fn start_conflicted_land(cluster: &Cluster) -> (Agent, Agent) {
    let founder = start_repository(cluster);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file("ours", "the agent's file\n");
    commit_task(&agent, "task", "config", "agent\n");
    founder.write_file("theirs", "landed first\n");
    land_task(&founder, "other", "config", "founder\n");
    agent.try_json(&["land"]).expect_error(3, "merge_conflict");
    agent.write_file("config", "resolved\n");
    (founder, agent)
}

fn commit_file(agent: &Agent, path: &str, options: &[&str]) -> String {
    agent.write_file(path, path);
    get_string(
        &agent.run_json(&[&["commit", "-m", path], options].concat()),
        "id",
    )
}

#[test]
fn push_does_not_land_a_resolution_without_the_commits_after_it() {
    let cluster = Cluster::start(2);
    let (founder, agent) = start_conflicted_land(&cluster);
    agent.run_json(&["commit"]);
    commit_file(&agent, "fix", &[]);
    agent.run_json(&["push"]);
    assert_eq!(list_main_files(&founder), ["config", "theirs"]);
    agent.run_json(&["land"]);
    assert_eq!(
        list_main_files(&founder),
        ["config", "fix", "ours", "theirs"]
    );
}

#[test]
fn a_resolution_that_is_committed_on_another_branch_does_not_land() {
    let cluster = Cluster::start(2);
    let (founder, agent) = start_conflicted_land(&cluster);
    for _ in 0..2 {
        agent.run_json(&["commit", "-m", "Draft", "--branch", "draft", "--push"]);
    }
    agent.run_json(&["push"]);
    assert_eq!(list_main_files(&founder), ["config", "theirs"]);
}

#[test]
fn restoring_a_directory_from_one_side_does_not_drop_the_other_sides_files() {
    let cluster = Cluster::start(2);
    let (founder, agent) = start_conflicted_land(&cluster);
    for (revision, expected_path) in [("HEAD", "theirs"), ("main", "ours")] {
        let outcome = agent.try_json(&["restore", ".", "--from", revision]);
        outcome.expect_error(1, "invalid_state");
        assert_eq!(
            outcome.parse_json()["error"]["paths"],
            json!([expected_path])
        );
    }
    agent.run_json(&["restore", "config", "--from", "HEAD"]);
    agent.run_json(&["commit", "--push"]);
    assert_eq!(list_main_files(&founder), ["config", "ours", "theirs"]);
}

#[test]
fn moving_a_file_with_its_conflict_markers_does_not_resolve_them() {
    let cluster = Cluster::start(2);
    let (founder, agent) = start_conflicted_land(&cluster);
    agent.run_json(&["restore", "config"]);
    std::fs::rename(
        agent.directory.join("config"),
        agent.directory.join("moved"),
    )
    .unwrap();
    agent
        .try_json(&["commit", "--push"])
        .expect_error(3, "merge_conflict");
    agent.write_file("moved", "resolved\n");
    agent.run_json(&["commit", "--push"]);
    assert_eq!(list_main_files(&founder), ["moved", "ours", "theirs"]);
}

#[test]
fn a_merge_of_main_into_a_task_cannot_be_reverted_but_its_landing_can() {
    let cluster = Cluster::start(2);
    let (founder, agent) = start_conflicted_land(&cluster);
    let landing_id = get_string(&agent.run_json(&["commit", "--push"]), "landing_id");
    agent
        .try_json(&["revert", "HEAD", "--push"])
        .expect_error(1, "invalid_state");
    agent.run_json(&["checkout", "main"]);
    agent.run_json(&["revert", &landing_id, "--push"]);
    assert_eq!(list_main_files(&founder), ["config", "theirs"]);
}

#[test]
fn push_does_not_land_another_agents_fork_at_which_a_merge_ended() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let fork_id = commit_file(&founder, "draft", &[]);
    for revision in [&fork_id, "main"] {
        assert_eq!(agent.run_json(&["merge", revision])["id"], fork_id);
        agent.run_json(&["push"]);
        assert_eq!(list_main_files(&agent), ["config"]);
    }
    assert_eq!(
        agent.run_json(&["merge", &fork_id, "--push"])["landed"],
        true
    );
    assert_eq!(list_main_files(&founder), ["config", "draft"]);
    assert_eq!(founder.run_json(&["status"])["unlanded"], json!([]));
}

#[test]
fn push_does_not_land_the_earlier_part_of_a_closed_import() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let repository = cluster.get_root().join("repository");
    run_git(&repository, &["init", "--initial-branch=main"], b"");
    run_git(&repository, &["config", "user.name", "test"], b"");
    run_git(
        &repository,
        &["config", "user.email", "test@example.com"],
        b"",
    );
    let import_file = |path: &str| {
        std::fs::write(repository.join(path), path).unwrap();
        run_git(&repository, &["add", path], b"");
        run_git(&repository, &["commit", "-m", path], b"");
        let result = agent.run_json(&["git", "import", repository.to_str().unwrap()]);
        get_string(&result["branches"][0], "id")
    };
    import_file("first");
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    import_file("second");
    agent.run_json(&["close", &import_file("third")]);
    agent.run_json(&["push"]);
    assert_eq!(list_main_files(&agent), ["first"]);
}

#[test]
fn push_lands_a_commit_on_a_branch_that_was_protected_while_the_leaf_was_offline() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    commit_task(&founder, "release", "notes", "notes\n");
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.run_json(&["checkout", "release"]);
    commit_file(&agent, "before", &[]);
    assert_eq!(agent.run_json(&["push"]).get("landed"), None);
    founder.run_json(&["land", "--into", "release"]);
    commit_file(&agent, "after", &[]);
    assert_eq!(agent.run_json(&["push"])["landed"], true);
    founder.run_json(&["pull"]);
    assert_eq!(
        founder.run_json(&["cat", "release", "after"])["content"],
        "after"
    );
}

#[test]
fn status_omits_a_commit_of_main_that_landed_as_part_of_a_task() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let first_id = commit_file(&agent, "first", &[]);
    commit_file(&agent, "second", &["--branch", "task"]);
    assert_eq!(agent.run_json(&["status"])["unlanded"][0]["id"], first_id);
    agent.run_json(&["land"]);
    assert_eq!(agent.run_json(&["status"])["unlanded"], json!([]));
}

#[test]
fn a_tree_does_not_rejoin_its_finished_branch_after_another_agent_took_the_name() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    for (branch, command) in [
        ("landed", &["land"][..]),
        ("closed", &["close", "HEAD", "--push"]),
    ] {
        commit_task(&agent, branch, branch, "finished\n");
        agent.run_json(command);
        wait_until("the branch is closed", || {
            founder.run_json(&["pull"]);
            founder.run_json(&["heads", "--open", "--branch", branch])["leaves"] == json!([])
        });
        let draft_id = commit_task(&founder, branch, "draft", "unfinished\n");
        agent.run_json(&["wait", &draft_id]);
        agent
            .try_json(&["checkout", "main", "--new-branch", branch])
            .expect_error(1, "already_exists");
    }
}

#[test]
fn a_message_with_a_credential_is_refused() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    commit_task(&agent, "task", "config", "committed\n");
    agent.write_file("config", "edited\n");
    let message = format!("Deploy with {}", cluster.read_client_setting("token"));
    for command in [
        &["commit"][..],
        &["land"],
        &["merge", "main"],
        &["revert", "HEAD"],
    ] {
        agent
            .try_json(&[command, &["-m", &message]].concat())
            .expect_error(1, "credentials_found");
    }
}

#[test]
fn heads_never_lists_a_commit_that_has_just_landed_as_a_fork() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    for index in 0..20 {
        let id = commit_file(&agent, &format!("file-{index}"), &["--push"]);
        assert_eq!(
            agent.run_json(&["heads"])["leaves"],
            json!([{"id": id, "branch": "main", "closed": false, "fork": false}])
        );
    }
}

#[test]
fn all_heads_refuses_the_work_of_an_agent_that_chose_the_same_name_concurrently() {
    for options in [&[][..], &["--branch", "main", "--depth", "1"]] {
        let cluster = Cluster::start(2);
        let founder = start_repository(&cluster);
        land_task(&founder, "fix", "config", "an earlier task of that name\n");
        let agent = cluster.clone_agent("agent", options);
        for tree in [&founder, &agent] {
            tree.run_json(&["checkout", "main", "--new-branch", "fix"]);
        }
        let draft_id = commit_file(&founder, "draft", &["--push"]);
        agent.run_json(&["pull"]);
        // The first refusal precedes the agent's first commit.
        for path in ["first", "second"] {
            let outcome = agent.try_json(&["merge", "--all-heads"]);
            let error = outcome.expect_error(1, "invalid_state");
            assert_eq!(error["candidates"], json!([draft_id]));
            assert!(get_string(&error, "hint").contains("`weir merge ID`"));
            commit_file(&agent, path, &["--push"]);
        }
        agent.run_json(&["land", "--no-checkout"]);
        assert_eq!(list_main_files(&founder), ["config", "first", "second"]);
        agent.run_json(&["merge", &draft_id]);
        commit_file(&founder, "shared", &["--push"]);
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "--all-heads"]);
        assert_eq!(agent.read_file("shared"), "shared");
    }
}

#[test]
fn the_message_of_land_is_kept_across_its_conflicts() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let read_tip_message = || {
        founder.run_json(&["pull"]);
        let log = founder.run_json(&["log", "main", "--limit", "1"]);
        get_string(&log["manifests"][0], "message")
    };
    for command in ["commit", "push", "land"] {
        commit_task(&agent, command, "config", &format!("ours {command}\n"));
        land_task(&founder, &format!("other-{command}"), "config", command);
        let message = format!("Finished by {command}");
        agent
            .try_json(&["land", "-m", &message])
            .expect_error(3, "merge_conflict");
        agent.write_file("config", "resolved\n");
        if command == "commit" {
            land_task(&founder, "later", "config", "a second conflict\n");
            agent
                .try_json(&["commit", "--push"])
                .expect_error(3, "merge_conflict");
            agent.write_file("config", "resolved again\n");
            agent.run_json(&["commit", "--push"]);
        } else {
            agent.run_json(&["commit"]);
            agent.run_json(&[command]);
        }
        assert_eq!(read_tip_message(), message);
    }
    land_task(&agent, "next", "config", "next\n");
    assert!(!read_tip_message().contains("Finished"));
}

#[test]
fn indenting_conflict_markers_does_not_resolve_them() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    // The merge removes this example, whose markers must not be counted for those of the conflict.
    let example = "  <<<<<<< ours\n  ||||||| base\n  >>>>>>> theirs\n";
    land_task(
        &founder,
        "example",
        "config",
        &format!("{example}a\nb\nbase\n"),
    );
    let agent = cluster.clone_agent("agent", &[]);
    commit_task(&agent, "task", "config", &format!("{example}a\nb\nagent\n"));
    land_task(&founder, "other", "config", "a\nb\nfounder\n");
    agent.try_json(&["land"]).expect_error(3, "merge_conflict");
    let conflicted = agent.read_file("config");
    for indentation in ["", "    ", "\t"] {
        let lines = conflicted.split_inclusive('\n');
        let content: String = lines.flat_map(|line| [indentation, line]).collect();
        agent.write_file("config", content);
        agent
            .try_json(&["commit"])
            .expect_error(3, "merge_conflict");
    }
    agent.write_file("config", format!("{example}  Heading\n  =======\n"));
    agent.run_json(&["commit"]);
}

#[test]
fn a_new_branch_or_file_name_with_a_credential_is_refused() {
    let cluster = Cluster::start(2);
    let agent = start_repository(&cluster);
    let name = format!("use-{}", cluster.read_client_setting("token"));
    let expect_refusal = |arguments: &[&str]| {
        agent
            .try_json(arguments)
            .expect_error(1, "credentials_found");
    };
    let task_id = commit_task(&agent, "task", "config", "task\n");
    agent.run_json(&["checkout", "main", "--new-branch", "names"]);
    agent.write_file("file", "content\n");
    expect_refusal(&["checkout", "--new-branch", &name]);
    expect_refusal(&["commit", "-m", "Add", "--branch", &name]);

    let path = agent.directory.join(&name);
    std::os::unix::fs::symlink("file", &path).unwrap();
    expect_refusal(&["commit", "-m", "Add"]);
    std::fs::remove_file(path).unwrap();
    agent.write_file(&name, "");
    expect_refusal(&["commit", "-m", "Add"]);
    expect_refusal(&["commit", "-m", "Add", "--dry-run"]);

    // A path that a parent has is replicated already.
    agent.run_json(&["commit", "-m", "Add", "--allow", &name]);
    agent.write_file(&name, "edited\n");
    agent.run_json(&["commit", "-m", "Edit"]);
    agent.run_json(&["checkout", &task_id]);
    agent.run_json(&["merge", "names", "--no-commit"]);
    agent.run_json(&["commit"]);
}

fn land_new_file(agent: &Agent, name: &str) {
    agent.run_json(&["pull"]);
    agent.run_json(&["checkout", "main"]);
    land_task(agent, name, name, name);
}

#[test]
fn no_leaf_reverts_a_merge_that_brought_landed_work_into_a_task() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let task_id = commit_task(&agent, "task", "ours", "ours");
    commit_task(&founder, "early", "early", "early");
    land_new_file(&founder, "landed");
    commit_task(&founder, "late", "late", "late");
    let idle = cluster.clone_agent(
        "idle",
        &["--branch", "none*", "--no-checkout", "--no-daemon"],
    );
    land_new_file(&founder, "newer");
    agent.run_json(&["pull"]);
    let merge_ids = ["main", "late", "early"].map(|revision| {
        agent.run_json(&["checkout", &task_id]);
        get_string(&agent.run_json(&["merge", revision, "--push"]), "id")
    });
    land_new_file(&founder, "newest");
    let scoped = cluster.clone_agent("scoped", &["--branch", "task", "--depth", "1"]);
    for leaf in [&agent, &scoped, &idle] {
        for id in &merge_ids[..2] {
            leaf.run_json(&["checkout", id]);
            let outcome = leaf.try_json(&["revert", "HEAD"]);
            outcome.expect_error(1, "invalid_state");
        }
        leaf.run_json(&["checkout", &merge_ids[2]]);
        assert_eq!(leaf.run_json(&["revert", "HEAD"])["changed_file_count"], 1);
    }
}

/// Lands a task that edits two lines of `code` and adds `feature`. Calls `change_main` with another agent at the tip,
/// the task's agent and the landing. Returns whether a fix on the task is then refused as reverted work.
fn is_fix_refused(change_main: impl FnOnce(&Agent, &Agent, &str)) -> bool {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let code: String = (0..60).map(|index| format!("line {index}.\n")).collect();
    founder.write_file("code", &code);
    founder.commit_and_push("Add the code");
    let agent = cluster.clone_agent("agent", &[]);
    let code = code
        .replace("line 10.", "first")
        .replace("line 30.", "second");
    agent.write_file("code", code);
    commit_task(&agent, "task", "feature", "feature\n");
    let landing_id = get_string(&agent.run_json(&["land", "--no-checkout"]), "id");
    founder.run_json(&["checkout", &landing_id]);
    change_main(&founder, &agent, &landing_id);
    commit_file(&agent, "fix", &[]);
    let outcome = agent.try_json(&["land"]);
    let is_refused = outcome.parse_json().get("error").is_some();
    if is_refused {
        let message = get_string(&outcome.expect_error(1, "invalid_state"), "message");
        assert!(message.contains(&landing_id), "{message}");
        for arguments in [&["pull"][..], &["merge", "main"], &["land"]] {
            agent.run_json(arguments);
        }
    }
    is_refused
}

fn rename_file(agent: &Agent, path: &str) {
    let old_path = agent.directory.join(path);
    std::fs::rename(&old_path, old_path.with_extension("renamed")).unwrap();
    agent.commit_and_push("Rename");
}

fn replace_line(agent: &Agent, old_line: &str, new_line: &str) {
    agent.write_file("code", agent.read_file("code").replace(old_line, new_line));
    agent.commit_and_push("Edit");
}

#[test]
fn fix_is_refused_if_its_task_was_reverted_after_it_merged_main() {
    assert!(is_fix_refused(|founder, agent, landing_id| {
        commit_file(agent, "draft", &[]);
        land_new_file(founder, "other");
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "main"]);
        founder.run_json(&["revert", landing_id, "--push"]);
    }));
}

#[test]
fn fix_is_refused_if_an_earlier_landing_of_its_task_was_reverted() {
    assert!(is_fix_refused(|founder, agent, landing_id| {
        commit_file(agent, "second-part", &[]);
        agent.run_json(&["land", "--no-checkout"]);
        founder.run_json(&["revert", landing_id, "--push"]);
    }));
}

#[test]
fn fix_is_refused_if_a_file_or_a_hunk_of_its_task_was_reverted() {
    assert!(is_fix_refused(|founder, _, _| {
        founder.run_json(&["restore", "feature", "--from", "HEAD~1"]);
        founder.commit_and_push("Remove the feature");
    }));
    assert!(is_fix_refused(|founder, _, _| {
        replace_line(founder, "second", "line 30.");
    }));
}

#[test]
fn fix_is_refused_if_a_rename_followed_the_revert_of_its_task() {
    assert!(is_fix_refused(|founder, _, _| {
        founder.run_json(&["restore", "code", "--from", "HEAD~1"]);
        founder.commit_and_push("Undo");
        rename_file(founder, "code");
    }));
}

#[test]
fn fix_lands_if_its_task_was_edited_renamed_or_restored() {
    assert!(!is_fix_refused(|founder, _, _| {
        replace_line(founder, "second", "improved");
        rename_file(founder, "code");
        rename_file(founder, "feature");
    }));
    assert!(!is_fix_refused(|founder, agent, landing_id| {
        founder.run_json(&["revert", landing_id, "--push"]);
        agent.run_json(&["pull"]);
        agent.run_json(&["merge", "main"]);
        agent.run_json(&["cherry-pick", landing_id]);
        land_new_file(founder, "other");
    }));
}

#[test]
fn merge_on_an_old_tip_is_reverted_only_if_it_brought_in_no_landed_work() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    commit_task(&founder, "early", "early", "early");
    land_new_file(&founder, "landed");
    commit_task(&founder, "late", "late", "late");
    agent.run_json(&["pull"]);
    let old_tip = get_string(&agent.run_json(&["status"]), "id");
    agent.run_json(&["merge", "late", "-m", "Merge"]);
    for _ in 0..2 {
        let outcome = agent.try_json(&["revert", "HEAD", "--push"]);
        outcome.expect_error(1, "invalid_state");
        agent.run_json(&["push"]);
    }
    assert_eq!(list_main_files(&founder), ["config", "landed", "late"]);

    agent.run_json(&["checkout", &old_tip]);
    agent.run_json(&["merge", "early", "--push"]);
    agent.run_json(&["revert", "HEAD", "--push"]);
    assert_eq!(list_main_files(&founder), ["config", "landed", "late"]);
}

#[test]
fn landed_merge_of_a_task_is_reverted_only_if_that_task_landed_with_it() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    let root_id = get_string(&founder.run_json(&["status"]), "id");
    let unlanded_id = commit_task(&founder, "draft", "draft", "draft");
    founder.run_json(&["checkout", &root_id]);
    let landed_id = commit_task(&founder, "library", "library", "library");
    commit_task(&agent, "task", "ours", "ours");
    founder.run_json(&["land"]);
    let merge_ids =
        [landed_id, unlanded_id].map(|id| get_string(&agent.run_json(&["merge", &id]), "id"));
    agent.run_json(&["land", "--no-checkout"]);
    land_new_file(&founder, "later");
    let scoped = cluster.clone_agent("scoped", &["--branch", "main", "--depth", "1"]);
    for leaf in [&agent, &scoped] {
        let outcome = leaf.try_json(&["revert", &merge_ids[0]]);
        outcome.expect_error(1, "invalid_state");
        let revert = leaf.run_json(&["revert", &merge_ids[1]]);
        assert_eq!(revert["changed_file_count"], 1);
    }
}

#[test]
fn merge_of_main_into_a_protected_task_cannot_be_reverted() {
    let cluster = Cluster::start(2);
    let founder = start_repository(&cluster);
    let agent = cluster.clone_agent("agent", &[]);
    commit_task(&agent, "task", "ours", "ours");
    agent.run_json(&["land", "--into", "task"]);
    land_new_file(&founder, "landed");
    agent.run_json(&["pull"]);
    agent.run_json(&["merge", "main", "--push"]);
    let outcome = agent.try_json(&["revert", "HEAD"]);
    outcome.expect_error(1, "invalid_state");
}
