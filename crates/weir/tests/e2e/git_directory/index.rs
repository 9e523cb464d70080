//! What the states of git's index, and git's unfinished commands, mean for a commit.

use std::fs;

use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project, start_task};
use crate::support::{Agent, Cluster, CommandExt, can_mount_trees, collect_field};

fn list_committed_paths(agent: &Agent) -> Vec<String> {
    collect_field(&agent.run_json(&["files", "HEAD"])["files"], "path")
}

#[track_caller]
fn expect_refusal(agent: &Agent, arguments: &[&str], text: &str) {
    let outcome = agent.run(arguments);
    assert!(
        outcome.exit_status != Some(0) && outcome.stderr.contains(text),
        "{arguments:?}: {:?} {}",
        outcome.exit_status,
        outcome.stderr
    );
}

#[test]
fn sparse_checkout_commits_no_deletions_across_updates() {
    let (cluster, alice) = start_project();
    land_task(&alice, "base", &["other/deep/file.txt"]);
    let mut variants = vec![
        ("plain", &[][..], ""),
        ("direct", &["--no-daemon"], " --sparse-index"),
    ];
    if can_mount_trees() {
        variants.push(("mounted", &["--mount"], ""));
    }
    for (name, options, git_options) in variants {
        let agent = cluster.clone_agent(name, options);
        agent.run_git(&format!("sparse-checkout set{git_options} source"));
        assert!(!agent.directory.join("other").exists());
        assert_eq!(list_changed_paths(&agent), [""; 0]);
        for round in 0..2 {
            let branch = format!("{name}-{round}");
            land_task(&agent, &branch, &["source/main.txt"]);
            assert_eq!(agent.run_git("status --short"), "");
        }
        // An update writes a file that it changes outside the sparse checkout, and an edit of that file counts.
        land_task(&alice, &format!("{name}-other"), &["other/deep/file.txt"]);
        assert_eq!(list_committed_paths(&agent).len(), 4);
        land_task(&agent, name, &["other/deep/file.txt"]);
        assert_eq!(
            read_from_main(&alice, "other/deep/file.txt"),
            format!("{name}\n")
        );
    }
}

#[test]
fn edit_that_git_hides_is_committed_only_if_it_is_allowed() {
    let (cluster, alice) = start_project();
    for flag in ["skip-worktree", "assume-unchanged"] {
        let agent = cluster.clone_agent(flag, &[]);
        let expected = agent.read_file("library.txt");
        agent.run_git(&format!("update-index --{flag} library.txt"));
        land_task(&agent, &format!("{flag}-first"), &["source/main.txt"]);
        assert_eq!(agent.run_git("status --short"), "");
        agent.write_file("library.txt", flag);
        land_task(&agent, &format!("{flag}-second"), &["source/main.txt"]);
        agent.kill_daemon();
        land_task(&agent, &format!("{flag}-third"), &["source/main.txt"]);
        assert_eq!(read_from_main(&alice, "library.txt"), expected);
        assert_eq!(agent.run_git("status --short"), "");
        agent.run_json(&["commit", "-m", "Share", "--push", "--allow", "library.txt"]);
        assert_eq!(read_from_main(&alice, "library.txt"), flag);
    }
}

#[test]
fn staged_change_outside_a_sparse_checkout_is_not_dropped() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("other/file.txt", "private\n");
    for command_line in [
        "add other",
        "commit -m Private",
        "sparse-checkout set source",
    ] {
        alice.run_git(command_line);
    }
    alice.write_file("source/main.txt", "new\n");
    assert_eq!(list_changed_paths(&alice), ["source/main.txt"]);
    expect_refusal(&alice, &["commit", "-m", "Task"], "other/file.txt");
    alice.run_git("sparse-checkout disable");
    assert_eq!(
        list_changed_paths(&alice),
        ["other/file.txt", "source/main.txt"]
    );
}

#[test]
fn ignored_file_is_committed_while_git_tracks_it() {
    let (_cluster, alice) = start_project();
    alice.write_file(".weirignore", "*.private\n");
    for path in ["amended.log", "amended.private"] {
        alice.write_file(path, "");
    }
    alice.run_json(&[
        "commit",
        "-m",
        "Typo",
        "--branch",
        "task",
        "--allow",
        "amended.log",
        "--allow",
        "amended.private",
    ]);
    alice.run_git("commit --amend -m Corrected");
    for path in ["forced.log", "unstaged.log", "staged.private"] {
        alice.write_file(path, "");
        alice.run_git(&format!("add --force {path}"));
    }
    assert!(list_changed_paths(&alice).contains(&"unstaged.log".to_owned()));
    alice.run_git("rm --cached unstaged.log");
    let notices = alice.run(&["status"]).stderr;
    assert!(
        notices.contains("weir ignores: staged.private."),
        "{notices}"
    );
    alice.run_git("reset --soft HEAD~1");
    // Each of these replaces the index.
    alice.run_json(&["checkout", "--new-branch", "renamed"]);
    alice.run_git("status");
    alice.run_json(&["commit", "-m", "Part", ".weirignore"]);
    alice.run_json(&["commit", "-m", "Rest"]);
    assert_eq!(
        list_committed_paths(&alice).join(" "),
        ".gitignore .weirignore amended.log amended.private forced.log library.txt source/main.txt"
    );
    // The build's own file at a path that was once forced is ignored again.
    alice.run_json(&["checkout", "main"]);
    alice.write_file("forced.log", "");
    assert_eq!(list_changed_paths(&alice), [""; 0]);
}

#[test]
fn file_that_git_stopped_tracking_is_not_published_again() {
    let (_cluster, alice) = start_project();
    alice.write_file(".gitignore", "library.txt\n");
    alice.run_git("rm --cached library.txt");
    alice.write_file("library.txt", "local\n");
    expect_refusal(&alice, &["commit", "-m", "Untrack"], "no longer tracks");
    fs::remove_file(alice.directory.join("library.txt")).unwrap();
    alice.run_json(&["commit", "-m", "Untrack"]);
    assert_eq!(
        list_committed_paths(&alice),
        [".gitignore", "source/main.txt"]
    );
}

/// Returns an agent on a task with `task_path`, whose git branch `newest` is a later `main`. That has changed
/// `library.txt`, and added the ignored `kept.log`.
fn start_diverged_task(task_path: &str) -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file(task_path, "task\n");
    alice.commit_and_push("Task");
    alice.run_git("branch kept");
    start_task(&alice, "fix");
    alice.write_file("library.txt", "fix\n");
    alice.write_file("kept.log", "fix\n");
    alice.run_json(&["commit", "-m", "Fix", "--allow", "kept.log"]);
    alice.run_json(&["land"]);
    alice.run_git("branch newest");
    alice.run_git("checkout -b task kept");
    (cluster, alice)
}

#[test]
fn merge_in_git_keeps_the_other_side_through_restore_and_abort() {
    let (_cluster, alice) = start_diverged_task("task.txt");
    alice.run_git("merge --no-commit newest");
    for arguments in [
        &["restore", "library.txt"][..],
        &["restore", "."],
        &["restore", ".", "--from", "HEAD"],
        &["merge", "--abort"],
        &["checkout", "--new-branch", "renamed"],
    ] {
        expect_refusal(&alice, arguments, "a merge that git made");
    }
    alice.write_file("source/main.txt", "debugging\n");
    alice.run_json(&["restore", "source"]);
    alice.run_json(&["commit"]);
    alice.run_json(&["land"]);
    let contents =
        ["kept.log", "library.txt", "source/main.txt"].map(|path| read_from_main(&alice, path));
    assert_eq!(contents, ["fix\n", "fix\n", "old\n"]);
}

#[test]
fn conflict_of_any_git_command_blocks_a_commit_until_it_is_resolved() {
    for command_lines in [
        &["merge newest"][..],
        &["cherry-pick -m 1 newest"],
        &[
            "reset --soft HEAD~1",
            "stash",
            "checkout newest",
            "stash pop",
        ],
    ] {
        let (_cluster, alice) = start_diverged_task("library.txt");
        let messages = Vec::from_iter(command_lines.iter().map(|line| alice.try_git(line).stderr));
        assert_eq!(
            alice.run_git("diff --name-only --diff-filter=U"),
            "library.txt",
            "{command_lines:?}: {messages:?}"
        );
        alice
            .try_json(&["commit", "-m", "Markers"])
            .expect_error(3, "merge_conflict");
        alice
            .try_json(&["checkout", "--new-branch", "renamed"])
            .expect_error(3, "merge_conflict");
        let status = alice.run_json(&["status"]);
        assert_eq!(
            collect_field(&status["unresolved_conflicts"], "path"),
            ["library.txt"]
        );
        if command_lines == ["merge newest"] {
            alice.run_git("add library.txt");
            alice
                .try_json(&["commit"])
                .expect_error(3, "merge_conflict");
        }
        alice.write_file("library.txt", "resolved\n");
        alice.run_json(&["commit", "-m", "Resolved"]);
        assert_eq!(alice.run_git("status --short"), "");
    }
}

#[test]
fn stopped_rebase_is_neither_committed_nor_landed() {
    let (_cluster, alice) = start_diverged_task("library.txt");
    alice.try_git("rebase newest");
    alice.run_git("reset --hard");
    expect_refusal(&alice, &["land"], "`git rebase` is in progress");
    alice.write_file("library.txt", "resolved\n");
    expect_refusal(
        &alice,
        &["commit", "-m", "Part"],
        "`git rebase` is in progress",
    );
    alice.run_json(&["checkout", "task", "--force"]);
    assert!(!alice.run_git("status").contains("rebase"));
    alice.write_file("library.txt", "again\n");
    alice.run_json(&["commit", "-m", "Again"]);
}

#[test]
fn reset_to_a_newer_commit_without_its_files_is_not_committed() {
    for command_lines in [
        &["reset --soft newest"][..],
        &["reset newest"],
        &["reset --soft newest", "commit -m Squashed"],
        &["update-ref -m Moved HEAD newest"],
    ] {
        let (_cluster, alice) = start_diverged_task("task.txt");
        alice.write_file("library.txt", "old\nuncommitted\n");
        for command_line in command_lines {
            alice.run_git(command_line);
        }
        if command_lines.len() > 1 {
            for command_line in ["stash", "checkout newest"] {
                alice.run_git(command_line);
            }
            alice.run_json(&["checkout", "main", "--new-branch", "between"]);
            alice.run_git("checkout task");
        }
        for arguments in [
            &["commit", "-m", "Squash"][..],
            &["checkout", "--new-branch", "renamed"],
        ] {
            expect_refusal(&alice, arguments, "commits to kept.log, library.txt");
        }
        alice.run_json(&["restore", "kept.log"]);
        alice.run_git("add --force kept.log");
        alice.run_json(&["commit", "-m", "Squash", "--allow", "library.txt"]);
    }
}

#[test]
fn edit_after_a_hard_reset_to_a_newer_commit_is_committed() {
    let (_cluster, alice) = start_diverged_task("task.txt");
    alice.run_git("reset --hard newest");
    alice.write_file("library.txt", alice.read_file("library.txt") + "appended\n");
    alice.run_json(&["commit", "-m", "Edit"]);
    alice.write_file("library.txt", "old\n");
    alice.run_json(&["commit", "-m", "Undo the fix"]);
}

#[test]
fn nested_git_worktree_is_no_part_of_the_tree() {
    let (_cluster, alice) = start_project();
    alice.run_git("worktree add trees/task -b task");
    let nested = Agent::new(alice.directory.join("trees/task"), "nested");
    nested.write_file("source/main.txt", "nested\n");
    alice.write_file("library.txt", "draft\n");
    nested
        .try_json(&["commit", "-m", "Nested"])
        .expect_error(1, "not_a_repository");
    assert_eq!(list_changed_paths(&alice), ["library.txt"]);
}

#[test]
fn git_aborts_a_pending_cherry_pick() {
    let (_cluster, alice) = start_diverged_task("library.txt");
    for command_line in ["reset --hard", "merge --abort"] {
        alice
            .try_json(&["cherry-pick", "main"])
            .expect_error(3, "merge_conflict");
        alice.run_git(command_line);
        assert!(alice.run_json(&["status"])["merge_parents"].is_null());
        assert!(!alice.directory.join("kept.log").exists());
    }
    alice
        .try_json(&["cherry-pick", "main"])
        .expect_error(3, "merge_conflict");
    alice.run_git("commit --all -m Markers");
    alice
        .try_json(&["commit"])
        .expect_error(3, "merge_conflict");
}

#[test]
fn abort_resets_a_conflict_that_kept_our_version() {
    let (_cluster, alice) = start_project();
    for branch in ["theirs", "ours"] {
        start_task(&alice, branch);
        alice.write_file("image", format!("\0{branch}"));
        match branch {
            "theirs" => fs::remove_file(alice.directory.join("library.txt")).unwrap(),
            _ => alice.write_file("library.txt", branch),
        }
        alice.commit_and_push(branch);
    }
    alice
        .try_json(&["merge", "theirs"])
        .expect_error(3, "merge_conflict");
    alice.run_json(&["restore", "image", "library.txt", "--from", "theirs"]);
    alice.run_json(&["merge", "--abort"]);
    assert_eq!(list_changed_paths(&alice), [""; 0]);
    // The abort would discard this edit.
    alice.write_file("image", "\0uncommitted");
    alice
        .try_json(&["merge", "theirs"])
        .expect_error(1, "uncommitted_changes");
}

#[test]
fn abort_keeps_a_branch_that_was_chosen_during_the_merge() {
    let (_cluster, alice) = start_diverged_task("library.txt");
    alice
        .try_json(&["merge", "main"])
        .expect_error(3, "merge_conflict");
    alice.run_json(&["checkout", "--new-branch", "experiment"]);
    alice.run_json(&["merge", "--abort"]);
    assert_eq!(alice.run_json(&["status"])["branch"], "experiment");
}

#[test]
fn files_that_a_reset_left_behind_are_refused_after_a_stash_or_on_another_branch() {
    for (before, after) in [
        (&["stash"][..], "stash pop"),
        (
            &["checkout -b saved", "commit -m Squashed", "checkout newest"],
            "checkout saved",
        ),
    ] {
        let (_cluster, alice) = start_diverged_task("task.txt");
        alice.run_git("reset --soft newest");
        for command_line in before {
            alice.run_git(command_line);
        }
        alice.run_json(&["checkout", "task"]);
        alice.run_json(&["checkout", "main", "--new-branch", "clean"]);
        alice.run_git(after);
        expect_refusal(
            &alice,
            &["commit", "-m", "Squash"],
            "commits to kept.log, library.txt",
        );
    }
}

#[test]
fn markers_are_not_committed_after_git_has_forgotten_their_conflict() {
    let (_cluster, alice) = start_diverged_task("library.txt");
    for command in ["cherry-pick", "merge"] {
        alice
            .try_json(&[command, "main"])
            .expect_error(3, "merge_conflict");
        alice.run_git("reset");
        alice
            .try_json(&["commit", "-m", "Markers"])
            .expect_error(3, "merge_conflict");
        alice.run_json(&["restore", "library.txt"]);
    }
}

#[test]
fn flag_returns_after_a_merge_that_wrote_the_file() {
    let (_cluster, alice) = start_diverged_task("task.txt");
    alice.run_git("update-index --skip-worktree library.txt");
    for (conclusion, expected) in [(&["merge", "--abort"][..], "old"), (&["commit"], "fix")] {
        alice.run_json(&["merge", "main", "--no-commit"]);
        alice.run_git("status");
        alice.run_json(conclusion);
        assert_eq!(alice.run_git("ls-files -t library.txt"), "S library.txt");
        assert_eq!(alice.run_git("show HEAD:library.txt"), expected);
    }
}

#[test]
fn staged_file_that_git_assumes_unchanged_is_committed_and_keeps_its_flag() {
    let (_cluster, alice) = start_project();
    alice.write_file("library.txt", "staged\n");
    alice.run_git("-c core.ignoreStat=true add library.txt");
    alice.run_json(&["commit", "-m", "Staged"]);
    alice.write_file("library.txt", "local\n");
    assert_eq!(list_changed_paths(&alice), [""; 0]);
    assert_eq!(alice.run_git("show HEAD:library.txt"), "staged");
}

#[test]
fn index_that_a_power_loss_emptied_is_written_again_and_another_damaged_one_is_explained() {
    let (_cluster, alice) = start_project();
    alice.run_git("status");
    alice.write_file(".git/index", "");
    alice.write_file("library.txt", "first\n");
    alice.run_json(&["commit", "-m", "First"]);
    assert_eq!(alice.run_git("status --short"), "");
    alice.write_file(
        ".git/index",
        "DIRC and nothing that git could read after it",
    );
    alice.write_file("library.txt", "second\n");
    expect_refusal(&alice, &["commit", "-m", "Second"], "delete .git/index");
    fs::remove_file(alice.directory.join(".git/index")).unwrap();
    alice.run_json(&["commit", "-m", "Second"]);
}

#[test]
fn edit_of_the_lines_that_a_mixed_reset_left_behind_is_refused() {
    for is_staged in [false, true] {
        let (_cluster, alice) = start_diverged_task("task.txt");
        alice.run_json(&["checkout", "main"]);
        alice.run_json(&["checkout", "task"]);
        alice.run_git("reset newest");
        if !is_staged {
            std::fs::remove_file(alice.directory.join("library.txt")).unwrap();
        }
        alice.write_file("library.txt", "edited\n");
        if is_staged {
            alice.run_git("add library.txt");
        }
        let error = alice
            .try_json(&["commit", "-m", "Squashed"])
            .expect_error(1, "invalid_state");
        assert!(
            error["message"].to_string().contains("library.txt"),
            "{error}"
        );
    }
}

#[test]
fn staged_rewrite_of_the_lines_that_a_mixed_reset_left_behind_is_refused() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    land_task(&alice, "landed", &["library.txt"]);
    alice.run_git("branch newest");
    alice.run_json(&["checkout", "task"]);
    alice.run_git("reset newest");
    std::fs::remove_file(alice.directory.join("library.txt")).unwrap();
    alice.write_file("library.txt", "edited\n");
    alice.run_git("add library.txt");
    expect_refusal(&alice, &["commit", "-m", "Squashed"], "library.txt");
}

#[test]
fn edit_after_a_hard_reset_needs_allow_only_if_it_replaces_the_newer_lines() {
    for is_stashed in [false, true] {
        let (_cluster, alice) = start_diverged_task("task.txt");
        alice.run_git("reset --hard newest");
        alice.write_file("library.txt", alice.read_file("library.txt") + "appended\n");
        let stash_and_pop = || {
            if is_stashed {
                alice.run_git("stash");
                alice.run_git("stash pop");
            }
        };
        stash_and_pop();
        alice.run_json(&["commit", "--dry-run"]);
        alice.write_file("library.txt", "changed again\n");
        stash_and_pop();
        expect_refusal(&alice, &["commit", "-m", "Edit"], "library.txt");
        alice.run_json(&["commit", "-m", "Edit", "--allow", "library.txt"]);
    }
}

#[test]
fn edit_after_a_mixed_reset_is_refused_after_a_stash_or_a_plain_reset() {
    for commands in [&["stash", "stash pop"][..], &["reset"]] {
        let (_cluster, alice) = start_diverged_task("task.txt");
        alice.run_git("reset newest");
        std::fs::remove_file(alice.directory.join("library.txt")).unwrap();
        alice.write_file("library.txt", "edited\n");
        for command in commands {
            alice.run_git(command);
        }
        expect_refusal(&alice, &["commit", "-m", "Squashed"], "library.txt");
    }
}

#[test]
fn in_place_edit_after_a_mixed_reset_is_refused_after_one_checkout() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    land_task(&alice, "landed", &["library.txt"]);
    alice.run_git("branch newest");
    alice.run_json(&["checkout", "task"]);
    alice.run_git("reset newest");
    alice.write_file("library.txt", "edited\n");
    alice
        .try_json(&["commit", "-m", "Squashed"])
        .expect_error(1, "invalid_state");
}

#[test]
fn forced_checkout_deletes_the_new_files_of_a_git_merge_and_a_private_commit() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "side");
    alice.write_file("merged", "text");
    alice.commit_and_push("Side");
    alice.run_git("branch saved");
    start_task(&alice, "first");
    alice.write_file("private", "text");
    for command_line in [
        "add private",
        "commit -m Private",
        "merge --no-commit saved",
    ] {
        alice.run_git(command_line);
    }
    alice.write_file("staged", "text");
    alice.run_git("add staged");
    alice.run_json(&["checkout", "main", "--force", "--new-branch", "second"]);
    assert_eq!(list_changed_paths(&alice), ["staged"]);
}

#[test]
fn forced_checkout_deletes_the_new_files_of_a_conflicted_git_command() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "side");
    for path in ["library.txt", "new"] {
        alice.write_file(path, "side");
    }
    alice.commit_and_push("Add");
    alice.run_git("rm new");
    alice.write_file("library.txt", "later");
    alice.commit_and_push("Delete");
    alice.run_git("branch saved");
    start_task(&alice, "task");
    alice.write_file("library.txt", "task");
    alice.commit_and_push("Task");
    for command_line in [
        "cherry-pick saved~1",
        "rebase HEAD saved~1",
        "merge --squash saved~1",
        "revert saved",
    ] {
        assert_eq!(alice.try_git(command_line).exit_status, Some(1));
        assert!(alice.directory.join("new").exists(), "{command_line}");
        alice.run_json(&["checkout", "task", "--force"]);
        assert!(!alice.directory.join("new").exists(), "{command_line}");
    }
}

#[test]
#[ignore = "needs strace"]
fn external_tools_show_that_an_abort_unstages_the_merge_after_a_failed_write_of_the_git_record() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &["--no-daemon"]);
    agent.write_file("file", "base");
    let base_id = agent.commit_and_push("Base");
    agent.write_file("file", "other");
    agent.write_file("added", "other");
    agent.run_json(&["commit", "-m", "Other", "--branch", "other"]);
    agent.run_json(&["checkout", &base_id, "--new-branch", "task"]);
    agent.write_file("file", "task");
    agent.run_json(&["commit", "-m", "Task"]);
    assert_eq!(agent.run(&["merge", "other"]).exit_status, Some(3));
    agent.run_json(&["status"]);
    // The record is written to this file first.
    let record_path = agent.directory.join(".git/weir/new-file");
    let trace_path = cluster.get_root().join("trace");
    let command = agent.build_command(&["merge", "--abort"]);
    let variables = command
        .get_envs()
        .filter_map(|(name, value)| Some((name, value?)));
    std::process::Command::new("strace")
        .args(["-e", "inject=fdatasync:error=EIO:when=1", "-f", "-o"])
        .arg(&trace_path)
        .arg("-P")
        .arg(record_path)
        .arg(command.get_program())
        .args(command.get_args())
        .envs(variables)
        .current_dir(&agent.directory)
        .run()
        .expect_success();
    let trace = std::fs::read_to_string(trace_path).unwrap();
    assert!(trace.contains("(INJECTED)"), "{trace}");
    agent.run_json(&["status"]);
    assert_eq!(agent.run_git("status --porcelain"), "");
}
