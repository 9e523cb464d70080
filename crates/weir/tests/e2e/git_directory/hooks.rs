//! git's hooks in `weir commit`.

use super::{GitUser, list_changed_paths, start_project};
use crate::support::{Agent, Cluster, CommandExt, write_executable};

/// Pops one stash and leaves another.
const TWO_STASH_SCRIPT: &str = "git stash -q -- library.txt; git stash pop -q
    git stash -q -- source; echo stamp >>source/main.txt; git add source";

pub(super) fn write_hook(agent: &Agent, path: &str, script: &str) {
    write_executable(
        &agent.directory.join(path),
        &format!("#!/bin/sh\n{script}\n"),
    );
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
fn hook_that_resets_the_files_keeps_the_other_side_of_a_merge() {
    let script = "git reset -q --hard && echo edit >library.txt";
    let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
    bob.commit_and_push("Resolve");
    assert_eq!(super::read_from_main(&bob, "library.txt"), "edit\n");
    assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
}

#[test]
fn commit_fails_if_a_hook_aborts_the_merge() {
    let script = "git reset -q --hard HEAD~1 && echo edit >library.txt";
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
fn merge_stays_pending_if_a_hook_undoes_its_resolution() {
    for (name, script) in [
        ("pre-commit", "git stash -q"),
        (
            "pre-commit",
            "git stash -q; git stash apply -q; git stash -q",
        ),
        ("pre-commit", "git reset -q --hard"),
        ("commit-msg", "git stash -q"),
    ] {
        let (_cluster, bob) = resolve_conflict_with_hook(name, script);
        for _ in 0..2 {
            bob.try_json(&["commit", "--push"])
                .expect_error(3, "merge_conflict");
        }
        bob.write_file("library.txt", "resolved\n");
        bob.run_json(&["commit", "--push", "--no-verify"]);
        assert_eq!(super::read_from_main(&bob, "library.txt"), "resolved\n");
        assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
    }
}

#[test]
fn hook_that_replaces_the_resolution_keeps_the_other_side_of_a_merge() {
    for script in [
        "git stash -q; echo new >library.txt; git stash pop -q; true",
        "git stash -q --keep-index && git stash pop -q && echo new >library.txt",
        "git stash -q; echo new >library.txt; git stash pop -q --index; true",
        "git stash -q; git stash apply -q; git stash -q; echo new >library.txt",
    ] {
        let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
        bob.commit_and_push("Resolve");
        assert_eq!(super::read_from_main(&bob, "library.txt"), "new\n");
        assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
    }
}

#[test]
fn commit_fails_if_a_hook_leaves_a_conflict() {
    for (name, path, is_merging) in [
        ("pre-commit", "library.txt", true),
        ("pre-commit", "source/main.txt", true),
        ("pre-commit", "source/main.txt", false),
        ("commit-msg", "source/main.txt", false),
    ] {
        let (_cluster, agent) = match is_merging {
            true => resolve_merge_of_main(),
            false => start_project(),
        };
        agent.write_file("source/main.txt", "edited\n");
        let script =
            format!("git stash -q; echo formatted >{path}; git add -u; git stash pop -q; true");
        write_hook(&agent, &format!(".git/hooks/{name}"), &script);
        let outcome = agent.try_json(&["commit", "-m", "Edit"]);
        outcome.expect_error(1, "hook_failed");
        assert!(
            outcome
                .get_text()
                .contains(&format!("a conflict in {path}"))
        );
        agent.write_file(path, "resolved\n");
        agent.run_json(&["commit", "-m", "Edit", "--no-verify"]);
        let parent_count = agent.run_git("log -1 --format=%P").split(' ').count();
        assert_eq!(parent_count, 1 + usize::from(is_merging));
    }
}

#[test]
fn landing_stays_pending_if_weir_is_killed_in_a_hook() {
    let script = "git stash -q -- other.txt; kill -KILL $PPID";
    let (_cluster, bob) = resolve_conflict_with_hook("pre-commit", script);
    assert_eq!(bob.try_json(&["commit", "--push"]).exit_status, None);
    write_hook(&bob, ".git/hooks/pre-commit", "git stash -q -- other.txt");
    assert_eq!(bob.run_json(&["commit", "--push"])["landed"], true);
    assert_eq!(super::read_from_main(&bob, "library.txt"), "resolved\n");
    assert_eq!(super::read_from_main(&bob, "other.txt"), "other\n");
}

#[test]
fn failing_hook_sees_the_resolution_and_leaves_the_merge_as_it_was() {
    let (_cluster, agent) = resolve_merge_of_main();
    // Our own version is a resolution too.
    agent.write_file("library.txt", "task\n");
    let old_ids = agent.run_git("rev-parse HEAD MERGE_HEAD");
    let weir = env!("CARGO_BIN_EXE_weir");
    let script = format!("{weir} status; git diff --cached --name-only >../staged; exit 1");
    write_hook(&agent, ".git/hooks/pre-commit", &script);
    agent.try_json(&["commit"]).expect_error(1, "hook_failed");
    assert_eq!(agent.read_file("../staged"), "library.txt\n");
    assert_eq!(agent.run_git("rev-parse HEAD MERGE_HEAD"), old_ids);
    agent.run_json(&["merge", "--abort"]);
    assert_eq!(agent.read_file("source/main.txt"), "old\n");
}

#[test]
fn stashing_hook_does_not_undo_a_revert() {
    let (_cluster, agent) = start_project();
    super::land_task(&agent, "first", &["library.txt", "source/main.txt"]);
    super::land_task(&agent, "second", &["library.txt"]);
    agent
        .try_json(&["revert", "HEAD~1"])
        .expect_error(3, "merge_conflict");
    agent.write_file("library.txt", "resolved\n");
    write_hook(&agent, ".git/hooks/pre-commit", "git stash -q -- source");
    agent.run_json(&["commit", "--push"]);
    assert_eq!(super::read_from_main(&agent, "source/main.txt"), "old\n");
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
fn merge_keeps_the_other_side_whatever_a_hook_stashes() {
    let stamp = "echo stamp >>source/main.txt; git add source";
    for script in [
        TWO_STASH_SCRIPT.to_owned(),
        format!("git stash -q -- source; {stamp}"),
        format!("git stash push -q -m Saved -- source; {stamp}"),
        format!("git stash -q --keep-index -- source; {stamp}"),
        format!("git stash store $(git stash create); {stamp}"),
        format!(
            "git stash -q -- source; git stash apply -q; {stamp}
            git stash store -m backup $(git stash create); git stash drop -q"
        ),
    ] {
        for is_merged_by_git in [false, true] {
            let (_cluster, agent) = resolve_merge_of_main();
            if is_merged_by_git {
                agent.run_git("branch landed MERGE_HEAD");
                agent.run_json(&["merge", "--abort"]);
                agent.try_git("merge landed");
                agent.write_file("library.txt", "both\n");
            }
            write_hook(&agent, ".git/hooks/pre-commit", &script);
            agent
                .build_command(&["commit", "-m", "Merge"])
                .env("GIT_AUTHOR_DATE", "2020-01-01T00:00:00Z")
                .env("GIT_COMMITTER_DATE", "2020-01-01T00:00:00Z")
                .run()
                .expect_success();
            assert_eq!(agent.run_git("show HEAD:source/main.txt"), "landed stamp");
            assert_eq!(agent.run_git("show HEAD:library.txt"), "both");
            assert_eq!(agent.run_git("log -1 --format=%P").split(' ').count(), 2);
        }
    }
}
