//! git's hooks in `weir commit`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::{GitUser, list_changed_paths, start_project};
use crate::support::{Agent, Cluster, CommandExt};

/// Pops one stash and leaves another. The pause gives the second a later mtime than the pop.
const TWO_STASH_SCRIPT: &str = "git stash -q -- library.txt; git stash pop -q; sleep 0.1
    git stash -q -- source; echo stamp >>source/main.txt; git add source";

fn write_hook(agent: &Agent, path: &str, script: &str) {
    agent.write_file(path, format!("#!/bin/sh\n{script}\n"));
    fs::set_permissions(agent.directory.join(path), PermissionsExt::from_mode(0o755)).unwrap();
}

#[test]
fn failing_hook_stops_even_the_first_commit_unless_it_is_skipped() {
    let cluster = Cluster::start(2);
    let alice = cluster.clone_agent("alice", &[]);
    alice.write_file("data.txt", "customer data");
    write_hook(
        &alice,
        ".git/hooks/pre-commit",
        "! git diff --cached | grep customer",
    );
    let outcome = alice.try_json(&["commit", "-m", "Add"]);
    outcome.expect_error(1, "hook_failed");
    assert!(
        outcome.stderr.contains("+customer data"),
        "{}",
        outcome.stderr
    );
    assert_eq!(alice.run_json(&["status"])["visible_count"], 0);
    alice.run_json(&["commit", "-m", "Add", "--no-verify"]);
}

#[test]
fn hooks_see_the_committed_paths_and_the_callers_environment_and_may_edit() {
    let (cluster, alice) = start_project();
    for agent in [alice, cluster.clone_agent("bob", &["--no-daemon"])] {
        agent.run_git("config core.hooksPath .git/custom");
        let script = "\"$WEIR\" status && git diff --cached --name-only > library.txt";
        write_hook(&agent, ".git/custom/pre-commit", script);
        write_hook(
            &agent,
            ".git/custom/commit-msg",
            "echo \"$TRAILER\" >> \"$1\"",
        );
        agent.write_file("library.txt", "new\n");
        agent.write_file("other.txt", "");
        agent.run_git("add other.txt");
        agent
            .build_command(&["-C", "source", "commit", "-m", "Edit", "../library.txt"])
            .envs([("WEIR", env!("CARGO_BIN_EXE_weir")), ("TRAILER", "Checked")])
            .run()
            .expect_success();
        assert_eq!(agent.run_git("log -1 --format=%B"), "Edit Checked");
        assert_eq!(agent.run_git("show HEAD:library.txt"), "library.txt");
        assert_eq!(list_changed_paths(&agent), ["other.txt"]);
    }
}

#[test]
fn hook_sees_a_directory_that_a_symlink_has_replaced() {
    let (_cluster, alice) = start_project();
    let locate = |path| alice.directory.join(path);
    write_hook(
        &alice,
        ".git/hooks/pre-commit",
        "git diff --cached --no-renames --name-status >../staged",
    );
    std::fs::rename(locate("source"), locate("moved")).unwrap();
    std::os::unix::fs::symlink("moved", locate("source")).unwrap();
    alice.run_json(&["commit", "-m", "Move"]);
    assert_eq!(
        alice.read_file("../staged"),
        "A\tmoved/main.txt\nA\tsource\nD\tsource/main.txt\n"
    );
}

/// Returns an agent that has resolved the conflict of a `land`, and whose hook `name` runs `script`.
fn resolve_conflict_with_hook(name: &str, script: &str) -> (crate::support::Cluster, Agent) {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    super::start_task(&bob, "task");
    bob.write_file("library.txt", "task\n");
    bob.commit_and_push("Task");
    super::land_task(&alice, "other", &["library.txt", "other.txt"]);
    bob.run_git("config user.name Agent");
    bob.run_git("config user.email agent@example.com");
    bob.try_json(&["land"]).expect_error(3, "merge_conflict");
    bob.write_file("library.txt", "resolved\n");
    write_hook(&bob, &format!(".git/hooks/{name}"), script);
    (cluster, bob)
}

#[test]
fn resolution_lands_although_a_hook_stashes() {
    let script = "git stash -q --keep-index && git stash pop -q";
    let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
    assert_eq!(
        bob.run_json(&["commit", "-m", "Resolve", "--push"])["landed"],
        true
    );
    assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
}

#[test]
fn commit_fails_if_a_hook_aborts_the_merge() {
    let script = "git reset -q --hard && echo edit >library.txt";
    let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
    bob.try_json(&["commit", "-m", "Resolve", "--push"])
        .expect_error(1, "hook_failed");
}

#[test]
fn message_hook_edits_the_default_message_of_a_merge() {
    let (_cluster, bob) = resolve_conflict_with_hook("commit-msg", "echo Reviewed >>\"$1\"");
    let id = bob.run_json(&["commit", "--push"])["id"].clone();
    assert!(bob.run_git("log -1 --format=%B").ends_with(" Reviewed"));
    assert_eq!(bob.run_json(&["commit", "--push"])["id"], id);
}

#[test]
fn resolution_lands_although_a_hook_stashes_and_formats() {
    let script = "git stash -q --keep-index && git stash pop -q && echo formatted >library.txt";
    let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
    bob.commit_and_push("Resolve");
    assert_eq!(super::read_from_main(&bob, "library.txt"), "formatted\n");
}

#[test]
fn merge_stays_pending_if_a_hook_undoes_its_changes() {
    for script in [
        "git stash -q; echo formatted >library.txt; git stash pop -q; true",
        "git stash -q --keep-index && git stash pop -q && echo task >library.txt",
        "git stash -q; echo formatted >library.txt; git stash pop -q --index; true",
        "git stash -q; git stash apply -q; git stash -q; echo formatted >library.txt",
        "git stash -q; echo formatted >library.txt; git add -u; git stash pop -q; true",
        "git reset -q --hard",
    ] {
        let (_cluster, bob) =
            resolve_conflict_with_hook("pre-commit", &format!("set +e; {script}"));
        for _ in 0..2 {
            bob.try_json(&["commit", "--push"])
                .expect_error(1, "hook_failed");
        }
        bob.run_json(&["commit", "--push", "--no-verify"]);
        assert_eq!(super::read_from_main(&bob, "library.txt"), "resolved\n");
        assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
    }
}

#[test]
fn resolution_lands_although_a_hook_keeps_a_stash_and_formats() {
    for script in [
        "git stash -q && git stash apply -q --index && echo formatted >library.txt",
        "git stash -q && git stash apply -q && echo formatted >library.txt && git add -u",
        "git stash -q --keep-index && echo formatted >library.txt",
    ] {
        let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
        bob.commit_and_push("Resolve");
        assert_eq!(super::read_from_main(&bob, "library.txt"), "formatted\n");
        assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
    }
}

#[test]
fn commit_follows_what_a_hook_stages_and_unstages() {
    let (cluster, _alice) = start_project();
    for (name, options) in [("daemon", &[][..]), ("direct", &["--no-daemon"])] {
        let agent = cluster.clone_agent(name, options);
        let script = "echo built >build.log; git add --force build.log; git reset -q -- local";
        write_hook(&agent, ".git/hooks/pre-commit", script);
        agent.write_file("library.txt", "edited");
        agent.run_json(&["commit", "-m", "Edit"]);
        agent.run(&["cat", "HEAD", "build.log"]).expect_success();
        for path in ["library.txt", "local"] {
            agent.write_file(path, "text");
        }
        agent
            .try_json(&["commit", "-m", "All"])
            .expect_error(1, "hook_failed");
        agent.run_json(&["commit", "-m", "One", "library.txt"]);
    }
}

#[test]
fn commit_of_some_paths_takes_only_the_ignored_files_that_a_hook_adds() {
    let (_cluster, agent) = start_project();
    let script = "echo built >build.log; git add --force build.log; git add --all";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    std::fs::remove_file(agent.directory.join("source/main.txt")).unwrap();
    for path in ["library.txt", "local", "source/main.txt/file"] {
        agent.write_file(path, "text");
    }
    agent.run_json(&["commit", "-m", "One", "library.txt"]);
    assert_eq!(
        agent.run_git("diff --name-only HEAD~1 HEAD"),
        "build.log library.txt"
    );
    write_hook(&agent, ".git/hooks/commit-msg", "exit 1");
    agent.write_file(".weirignore", "local");
    agent
        .try_json(&["commit", "-m", "All"])
        .expect_error(1, "hook_failed");
    assert_eq!(agent.run_git("ls-files local"), "");
}

#[test]
fn hook_may_restore_the_content_of_a_private_commit() {
    let (_cluster, agent) = start_project();
    agent.write_file("library.txt", "formatted\n");
    agent.run_git("commit --all -m Private");
    let script = "echo formatted >library.txt; git add library.txt";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    agent.write_file("library.txt", "  formatted\n");
    agent.run_json(&["commit", "-m", "Edit"]);
}

/// Returns an agent that has resolved the conflict of a merge, in which only the other side changes `source/main.txt`.
fn resolve_merge_of_main() -> (crate::support::Cluster, Agent) {
    let (cluster, agent) = start_project();
    super::start_task(&agent, "task");
    agent.write_file("library.txt", "task\n");
    agent.commit_and_push("Task");
    super::land_task(&agent, "landed", &["library.txt", "source/main.txt"]);
    agent.run_json(&["checkout", "task"]);
    agent
        .try_json(&["merge", "main"])
        .expect_error(3, "merge_conflict");
    agent.write_file("library.txt", "both\n");
    (cluster, agent)
}

#[test]
fn hook_that_stashes_some_paths_does_not_undo_a_merge() {
    let (_cluster, agent) = resolve_merge_of_main();
    write_hook(&agent, ".git/hooks/pre-commit", "git stash -- source");
    for _ in 0..2 {
        agent
            .try_json(&["commit", "-m", "Merge"])
            .expect_error(1, "hook_failed");
        assert_eq!(agent.read_file("source/main.txt"), "landed\n");
    }
    let script = "git stash -q -- source/main.txt; echo stamp >>source/main.txt";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    agent
        .try_json(&["commit", "-m", "Merge"])
        .expect_error(1, "hook_failed");
    assert_eq!(agent.read_file("source/main.txt"), "landed\n");
    // git would not log a backup that equals the last stash.
    agent.run_git("stash clear");
    let script =
        "git stash store $(git stash create); echo formatted >library.txt; git add library.txt";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    agent.run_json(&["commit", "-m", "Merge"]);
}

#[test]
fn hook_that_pops_one_stash_and_leaves_another_does_not_undo_a_merge() {
    let (_cluster, agent) = resolve_merge_of_main();
    write_hook(&agent, ".git/hooks/pre-commit", TWO_STASH_SCRIPT);
    for _ in 0..3 {
        agent
            .try_json(&["commit", "-m", "Merge"])
            .expect_error(1, "hook_failed");
        assert_eq!(agent.read_file("source/main.txt"), "landed\n");
    }
}

#[test]
#[should_panic(expected = "known issue: a repeat with fixed dates commits an undone merge")]
fn hook_that_leaves_a_second_stash_with_fixed_dates_does_not_undo_a_merge() {
    let (_cluster, agent) = resolve_merge_of_main();
    write_hook(&agent, ".git/hooks/pre-commit", TWO_STASH_SCRIPT);
    let run_commit = || {
        agent
            .build_command(&["--json", "commit", "-m", "Merge"])
            .env("GIT_AUTHOR_DATE", "2020-01-01T00:00:00Z")
            .env("GIT_COMMITTER_DATE", "2020-01-01T00:00:00Z")
            .run()
    };
    run_commit().expect_error(1, "hook_failed");
    run_commit();
    assert!(
        agent.read_file("source/main.txt").starts_with("landed\n"),
        "known issue: a repeat with fixed dates commits an undone merge"
    );
}

#[test]
#[should_panic(expected = "known issue: a merge is refused after a dropped second stash")]
fn hook_that_applies_one_stash_and_drops_another_may_format_a_merged_file() {
    let (_cluster, agent) = resolve_merge_of_main();
    // The pause gives the drop a later mtime than the apply.
    let script = "git stash -q -- source; git stash apply -q; echo stamp >>source/main.txt
        git add source; sleep 0.1; git stash store -m backup $(git stash create); git stash drop -q";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    let outcome = agent.try_json(&["commit", "-m", "Merge"]);
    if outcome.exit_status != Some(0) {
        outcome.expect_error(1, "hook_failed");
        panic!("known issue: a merge is refused after a dropped second stash");
    }
}

#[test]
#[should_panic(expected = "known issue: a merge is refused after a stash that kept the index")]
fn hook_that_leaves_a_stash_with_keep_index_may_format_a_merged_file() {
    let (_cluster, agent) = resolve_merge_of_main();
    let script =
        "git stash -q --keep-index -- source; echo stamp >>source/main.txt; git add source";
    write_hook(&agent, ".git/hooks/pre-commit", script);
    assert_eq!(
        agent.try_json(&["commit", "-m", "Merge"]).exit_status,
        Some(0),
        "known issue: a merge is refused after a stash that kept the index"
    );
}

#[test]
fn hook_that_stages_its_edit_of_a_stashed_path_does_not_undo_a_merge() {
    for is_merged_by_git in [false, true] {
        let (_cluster, agent) = resolve_merge_of_main();
        if is_merged_by_git {
            agent.run_git("branch landed MERGE_HEAD");
            agent.run_json(&["merge", "--abort"]);
            agent.run_git("merge --no-commit --strategy-option=ours landed");
        }
        for stash in ["stash -q", "stash -q", "stash push -q -m Saved"] {
            let script =
                format!("git {stash} -- source; echo stamp >>source/main.txt; git add source");
            write_hook(&agent, ".git/hooks/pre-commit", &script);
            agent
                .try_json(&["commit", "-m", "Merge"])
                .expect_error(1, "hook_failed");
            assert_eq!(agent.read_file("source/main.txt"), "landed\n");
        }
        let script = "git stash -q -- source; git stash apply -q; echo stamp >>source/main.txt; git add source";
        write_hook(&agent, ".git/hooks/pre-commit", script);
        agent.run_json(&["commit", "-m", "Merge"]);
        assert_eq!(agent.read_file("source/main.txt"), "landed\nstamp\n");
    }
}
