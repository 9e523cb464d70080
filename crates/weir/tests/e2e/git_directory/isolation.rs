//! A tree's `.git` shares no commit with another repository, so git cannot bring landings past weir.

use std::process::Command;

use super::{GitUser, land_task, start_project, start_task};
use crate::support::{Agent, Cluster, CommandExt, get_string};

/// Returns alice, who has landed and exported `faulty.txt`, and bob, whose task lacks it.
fn land_beside_task() -> (Cluster, Agent, Agent) {
    let (cluster, alice) = start_project();
    alice.run_git("branch root");
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    land_task(&alice, "feature", &["faulty.txt"]);
    alice.run_json(&["git", "export", "../export"]);
    (cluster, alice, bob)
}

#[test]
fn git_refuses_to_merge_the_landings_of_an_export_or_another_tree() {
    let (_cluster, _alice, bob) = land_beside_task();
    for source in ["../export", "../alice"] {
        for option in ["--no-ff", "--squash"] {
            let outcome = bob.try_git(&format!("pull --no-rebase {option} {source} main"));
            assert!(outcome.stderr.contains("unrelated"), "{outcome:?}");
        }
    }
    assert!(!bob.directory.join("faulty.txt").exists());
}

#[test]
fn rebase_onto_an_export_or_another_tree_is_refused_until_it_is_undone() {
    let (_cluster, _alice, bob) = land_beside_task();
    for source in ["../export", "../alice"] {
        bob.run_git(&format!("pull --rebase {source} main"));
        let outcome = bob.try_json(&["commit", "-m", "Task"]);
        let hint = get_string(&outcome.expect_error(1, "invalid_state"), "hint");
        assert!(hint.contains("`git reset --keep ORIG_HEAD`"), "{hint}");
        bob.run_git("reset --keep ORIG_HEAD");
        bob.write_file("task.txt", source);
        assert_eq!(
            bob.run_json(&["commit", "-m", "Task"])["changed_file_count"],
            1
        );
    }
}

#[test]
fn rebase_back_from_an_export_or_another_tree_is_refused_until_it_is_undone() {
    let (_cluster, _alice, bob) = land_beside_task();
    bob.write_file("task.txt", "task");
    bob.run_git("add --all");
    bob.run_git("commit -m Private");
    bob.run_git("branch before");
    for source in ["../export", "../alice"] {
        for command in ["rebase", "reset --hard"] {
            bob.run_git(&format!("fetch {source} main"));
            bob.run_git(&format!("{command} FETCH_HEAD"));
            // The second move to the unrelated history must not make the task's own commit count as part of it.
            bob.run_git("checkout main");
            bob.run_git("checkout task");
            bob.run_git("rebase main");
            assert!(bob.directory.join("faulty.txt").exists());
            let outcome = bob.try_json(&["commit", "-m", "Task"]);
            let message = get_string(&outcome.expect_error(1, "invalid_state"), "message");
            assert!(message.contains("a copy of a commit"), "{message}");
            bob.run_git("reset --keep before");
        }
    }
    let result = bob.run_json(&["commit", "-m", "Task"]);
    assert_eq!(result["changed_file_count"], 1);
    bob.run_git("cherry-pick --no-commit FETCH_HEAD");
    let result = bob.run_json(&["commit", "-m", "Pick"]);
    assert_eq!(result["changed_file_count"], 1);
}

#[test]
fn rebase_back_from_a_tree_whose_history_starts_at_the_same_manifest_is_refused() {
    let (cluster, alice) = start_project();
    for name in ["first", "second"] {
        land_task(&alice, name, &[name]);
    }
    let [bob, carol] = ["bob", "carol"].map(|name| cluster.clone_agent(name, &[]));
    start_task(&bob, "task");
    carol.run_git("branch kept");
    land_task(&carol, "feature", &["faulty.txt"]);
    bob.run_git("pull --rebase ../carol main");
    bob.run_git("rebase main");
    assert!(bob.directory.join("faulty.txt").exists());
    bob.try_json(&["commit", "-m", "Task"])
        .expect_error(1, "invalid_state");
}

#[test]
fn cherry_pick_from_a_fetched_history_is_committed() {
    let (_cluster, _alice, bob) = land_beside_task();
    bob.run_git("fetch ../alice main");
    bob.run_git("cherry-pick FETCH_HEAD");
    let result = bob.run_json(&["commit", "-m", "Pick"]);
    assert_eq!(result["changed_file_count"], 1);
}

#[test]
fn merge_of_a_landing_from_a_copy_of_the_git_directory_is_refused() {
    let (cluster, _alice, bob) = land_beside_task();
    bob.run_git("branch root");
    let carol = cluster.clone_agent("carol", &["--no-git", "--no-daemon"]);
    let mut copy = Command::new("cp");
    copy.args(["-a", "../bob/.git", "."])
        .current_dir(&carol.directory);
    copy.run().expect_success();
    carol.run_json(&["checkout", "main", "--force"]);
    bob.run_git("pull --no-rebase ../carol main");
    let outcome = bob.try_json(&["commit", "-m", "Task"]);
    let message = get_string(&outcome.expect_error(1, "invalid_state"), "message");
    assert!(message.contains("another tree's .git"), "{message}");
}

#[test]
fn git_commands_that_need_a_remote_name_the_weir_command() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    for command_line in [
        "fetch",
        "fetch --all",
        "fetch origin",
        "pull",
        "pull origin main",
        "push",
        "push --set-upstream origin main",
    ] {
        let outcome = bob.try_git(command_line);
        assert_ne!(outcome.exit_status, Some(0), "{outcome:?}");
        for command in ["`weir pull`", "`weir merge main`", "`weir commit --push`"] {
            assert!(outcome.stderr.contains(command), "{outcome:?}");
        }
    }
    bob.run_git("init --bare ../own.git");
    bob.run_git("remote add origin ../own.git");
    bob.run_git("push origin HEAD:refs/heads/saved");
    bob.run_git("fetch");
}

#[test]
fn fetch_without_a_name_uses_the_only_remote_that_the_user_added() {
    let (_cluster, _alice, bob) = land_beside_task();
    bob.run_git("remote add upstream ../export");
    for _ in 0..2 {
        bob.run_git("fetch");
        bob.run_git("branch --delete --remotes upstream/main");
        assert_eq!(bob.run_git("remote"), "upstream");
        assert_eq!(bob.try_git("config fetch.all").exit_status, Some(1));
    }
    bob.run_git("fetch --all");
    let outcome = bob.try_git("pull origin main");
    assert!(outcome.stderr.contains("`weir pull`"), "{outcome:?}");
}

#[test]
fn commit_with_an_lfs_file_has_the_content_where_an_export_has_a_pointer() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    agent.write_file(".gitattributes", "*.bin filter=lfs\n");
    agent.write_file("model.bin", "content");
    let id = agent.commit_and_push("Add a model");
    agent.run_json(&["git", "export", "../export"]);
    assert_eq!(agent.run_git("show main:model.bin"), "content");
    let pointer = agent.run_git("-C ../export show main:model.bin");
    assert!(pointer.starts_with("version https://git-lfs"), "{pointer}");
    assert_ne!(
        agent.run_git("rev-parse main"),
        agent.run_git("-C ../export rev-parse main")
    );
    assert_eq!(
        agent.run(&["cat", &id, "model.bin"]).expect_success(),
        "content"
    );
}

#[test]
fn forced_merge_of_an_export_and_squash_from_a_copy_are_refused_until_they_are_undone() {
    let (_cluster, _alice, bob) = land_beside_task();
    merge_landing_in_copy(&bob);
    let forced_pull = "--allow-unrelated-histories ../export main";
    for arguments in [
        &format!("--no-edit {forced_pull}"),
        &format!("--no-commit {forced_pull}"),
        &format!("--squash {forced_pull}"),
        "--squash ../copy HEAD",
    ] {
        bob.run_git(&format!("pull --no-rebase {arguments}"));
        assert!(bob.directory.join("faulty.txt").exists());
        let outcome = bob.try_json(&["commit", "-m", "Task"]);
        let hint = get_string(&outcome.expect_error(1, "invalid_state"), "hint");
        assert!(hint.contains("`git reset --merge ORIG_HEAD`"), "{hint}");
        bob.run_git("reset --merge ORIG_HEAD");
        bob.write_file("task.txt", arguments);
        let result = bob.run_json(&["commit", "-m", "Task"]);
        assert_eq!(result["changed_file_count"], 1);
    }
}

#[test]
fn merge_of_another_project_is_an_edit() {
    let (_cluster, _alice, bob) = land_beside_task();
    bob.run_git("init --initial-branch main ../project");
    bob.write_file("../project/vendored.txt", "");
    bob.run_git("-C ../project add --all");
    bob.run_git("-C ../project commit -m Vendored");
    bob.run_git("pull --no-rebase --no-edit --allow-unrelated-histories ../project main");
    let result = bob.run_json(&["commit", "-m", "Task"]);
    assert_eq!(result["changed_file_count"], 1);
}

#[test]
fn git_commit_of_a_file_that_a_fetched_export_also_has_is_an_edit() {
    for commands in [
        &["stash", "stash pop", "checkout HEAD~ -- library.txt"][..],
        &["reset", "checkout FETCH_HEAD -- faulty.txt"],
        &["checkout FETCH_HEAD -- faulty.txt"],
    ] {
        let (_cluster, _alice, bob) = land_beside_task();
        bob.write_file("library.txt", "debug\n");
        bob.write_file("task.txt", "first\n");
        bob.run_json(&["commit", "-m", "First"]);
        // This writes `FETCH_HEAD` and `ORIG_HEAD`, as a squash does.
        let stderr = bob.try_git("pull --no-rebase ../export main").stderr;
        assert!(stderr.contains("unrelated histories"), "{stderr}");
        bob.write_file("task.txt", "second\n");
        for command in commands {
            bob.run_git(command);
        }
        bob.run_git("commit --all -m Edit");
        let result = bob.run_json(&["commit", "-m", "Second"]);
        assert_eq!(result["changed_file_count"], 2);
    }
}

#[test]
#[should_panic(expected = "known issue: a committed squash of landings is an edit")]
fn committed_squash_from_a_copy_is_refused() {
    let (_cluster, _alice, bob) = land_beside_task();
    merge_landing_in_copy(&bob);
    bob.run_git("pull --no-rebase --squash ../copy HEAD");
    bob.run_git("commit -m Squash");
    assert_ne!(
        bob.try_json(&["commit", "-m", "Task"]).exit_status,
        Some(0),
        "known issue: a committed squash of landings is an edit"
    );
}

/// Copies the agent's `.git` into the new tree `../copy`, which then merges `main`.
fn merge_landing_in_copy(agent: &Agent) {
    agent.write_file("task.txt", "");
    agent.run_json(&["commit", "-m", "Start"]);
    agent.run_json(&["pull"]);
    agent.run_json(&["worktree", "add", "../copy", "HEAD", "--no-git"]);
    let copy = Agent::new(agent.directory.with_file_name("copy"), "copy");
    let mut command = Command::new("cp");
    command.args(["-a", ".git", "../copy/"]);
    command.current_dir(&agent.directory).run().expect_success();
    copy.run_json(&["merge", "main"]);
}

#[test]
fn committed_squash_of_a_clone_and_cherry_pick_from_an_export_are_edits() {
    let (_cluster, _alice, bob) = land_beside_task();
    bob.run_git("clone . ../clone");
    bob.write_file("../clone/cloned.txt", "");
    bob.run_git("-C ../clone add --all");
    bob.run_git("-C ../clone commit -m Cloned");
    bob.run_git("pull --no-rebase --squash ../clone HEAD");
    bob.run_git("commit -m Squash");
    let result = bob.run_json(&["commit", "-m", "Task"]);
    assert_eq!(result["changed_file_count"], 1);

    bob.run_git("fetch ../export main");
    bob.run_git("reset");
    bob.run_git("cherry-pick --mainline 1 FETCH_HEAD");
    let result = bob.run_json(&["commit", "-m", "Task"]);
    assert_eq!(result["changed_file_count"], 1);
}
