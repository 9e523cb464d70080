//! git's commands on the conflicts of weir's merges, reverts and cherry-picks.

use std::fs;

use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project, start_task};
use crate::support::{Agent, Cluster, get_string, wait_until};

fn format_text(first_line: &str) -> String {
    let lines = String::from_iter((0..40).map(|number| format!("{number}\n")));
    format!("{first_line}\n{lines}")
}

#[test]
fn index_has_all_three_versions_of_a_conflicted_file_that_one_side_renamed() {
    for [our_path, their_path] in [["new.txt", "old.txt"], ["old.txt", "new.txt"]] {
        let (_cluster, alice) = start_project();
        alice.write_file("old.txt", format_text("base"));
        alice.commit_and_push("Add");
        for (branch, path) in [("theirs", their_path), ("ours", our_path)] {
            start_task(&alice, branch);
            fs::remove_file(alice.directory.join("old.txt")).unwrap();
            alice.write_file(path, format_text(branch));
            alice.commit_and_push(branch);
        }
        for command in ["merge", "cherry-pick"] {
            alice
                .try_json(&[command, "theirs"])
                .expect_error(3, "merge_conflict");
            for (stage, expected) in [(1, "base"), (2, "ours"), (3, "theirs")] {
                let actual = alice.try_git(&format!("show :{stage}:new.txt"));
                assert_eq!(actual.expect_success(), format_text(expected), "{command}");
            }
            alice.run_git("merge --abort");
            assert!(list_changed_paths(&alice).is_empty());
        }
    }
}

/// Returns an agent on the branch `ours`. That and `theirs` have each renamed one file to the branch's name.
fn rename_on_both_sides(texts: [&str; 2]) -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    alice.write_file("old", format_text("base"));
    alice.commit_and_push("Add");
    for (branch, text) in [("theirs", texts[1]), ("ours", texts[0])] {
        start_task(&alice, branch);
        fs::remove_file(alice.directory.join("old")).unwrap();
        alice.write_file(format!("{branch}.txt"), text);
        alice.commit_and_push(branch);
    }
    (cluster, alice)
}

#[test]
fn git_checkout_of_one_of_two_renames_keeps_the_other_sides_edit() {
    for first_line in ["base", "ours"] {
        let their_text = format_text("base") + "landed\n";
        let (_cluster, alice) = rename_on_both_sides([&format_text(first_line), &their_text]);
        let expected = format_text(first_line) + "landed\n";
        for command in ["cherry-pick", "merge"] {
            alice
                .try_json(&[command, "theirs"])
                .expect_error(3, "merge_conflict");
            for side in ["ours", "theirs"] {
                assert_eq!(alice.read_file(format!("{side}.txt")), expected);
                alice.run_git(&format!("checkout --{side} {side}.txt"));
                assert_eq!(alice.read_file(format!("{side}.txt")), expected);
            }
            if command == "cherry-pick" {
                alice.run_git("merge --abort");
                assert!(list_changed_paths(&alice).is_empty());
            }
        }
        fs::remove_file(alice.directory.join("theirs.txt")).unwrap();
        alice.run_json(&["resolve", "ours.txt"]);
        alice.commit_and_push("Merge");
        assert_eq!(
            alice.try_git("show HEAD:ours.txt").expect_success(),
            expected
        );
    }
}

#[test]
fn index_has_all_three_versions_of_a_conflicted_file_that_both_sides_renamed() {
    let (_cluster, alice) = rename_on_both_sides([&format_text("ours"), &format_text("theirs")]);
    alice
        .try_json(&["merge", "theirs"])
        .expect_error(3, "merge_conflict");
    for path in ["ours.txt", "theirs.txt"] {
        for (stage, expected) in [(1, "base"), (2, "ours"), (3, "theirs")] {
            let actual = alice.try_git(&format!("show :{stage}:{path}"));
            assert_eq!(actual.expect_success(), format_text(expected), "{path}");
        }
    }
    fs::remove_file(alice.directory.join("theirs.txt")).unwrap();
    alice
        .try_json(&["commit", "-m", "Merge"])
        .expect_error(3, "merge_conflict");
    alice.write_file("ours.txt", format_text("both"));
    alice.commit_and_push("Merge");
}

#[test]
fn git_tracks_a_conflicted_file_at_a_path_that_no_parent_has() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.run_git("mv source renamed");
    alice.commit_and_push("Rename");
    land_task(&alice, "addition", &["source/added.txt"]);
    alice.run_json(&["checkout", "task"]);
    alice
        .try_json(&["merge", "main"])
        .expect_error(3, "merge_conflict");
    alice.run_git("clean -fd");
    assert_eq!(alice.read_file("renamed/added.txt"), "addition\n");
    alice.run_git("merge --abort");
    assert!(list_changed_paths(&alice).is_empty());
}

#[test]
fn revert_that_git_aborted_stays_aborted_after_a_git_commit() {
    for is_aborted in [true, false] {
        let (_cluster, alice) = start_project();
        land_task(&alice, "feature", &["library.txt", "feature.txt"]);
        let landing_id = get_string(&alice.run_json(&["status"]), "id");
        land_task(&alice, "later", &["library.txt"]);
        start_task(&alice, "task");
        alice
            .try_json(&["revert", &landing_id])
            .expect_error(3, "merge_conflict");
        assert_eq!(
            alice.run_git("show :1:library.txt :3:library.txt"),
            "feature old"
        );
        if is_aborted {
            alice.run_git("merge --abort");
        }
        alice.write_file("library.txt", "edited\n");
        alice.run_git("commit --all -m Checkpoint");
        let status = alice.run(&["status"]).expect_success();
        assert_eq!(
            status.contains("merge is in progress"),
            !is_aborted,
            "{status}"
        );
    }
}

#[test]
fn pull_as_the_first_command_of_a_process_keeps_the_conflicts_of_git() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    land_task(&alice, "landed", &["landed.txt"]);
    bob.write_file("library.txt", "stashed\n");
    bob.run_git("stash");
    bob.write_file("library.txt", "staged\n");
    bob.run_git("add library.txt");
    assert_eq!(bob.try_git("stash pop").exit_status, Some(1));
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("status --short"), "UU library.txt");
    let outcome = bob.try_json(&["commit", "-m", "Markers"]);
    assert_eq!(outcome.exit_status, Some(3));
}

/// Returns an agent on `task` whose `land` conflicted, and who has resolved that in a private commit.
fn resolve_land_in_git() -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    bob.write_file("library.txt", "task\n");
    bob.commit_and_push("Task");
    land_task(&alice, "other", &["library.txt"]);
    bob.try_json(&["land"]).expect_error(3, "merge_conflict");
    bob.write_file("library.txt", "resolved\n");
    bob.run_git("commit --all -m Resolved");
    (cluster, bob)
}

#[test]
fn resolution_of_a_land_still_lands_after_git_has_left_its_branch_and_returned() {
    for command in ["switch main", "switch --detach main", "switch -c trial"] {
        let (_cluster, bob) = resolve_land_in_git();
        for _ in 0..2 {
            bob.try_git("branch -D trial");
            bob.run_git(command);
            bob.run_json(&["status"]);
            bob.run_git("switch task");
            bob.run_json(&["status"]);
        }
        let commit = bob.run_json(&["commit", "--push"]);
        assert_eq!(commit["landed"], true, "{command}");
        assert_eq!(read_from_main(&bob, "library.txt"), "resolved\n");
    }
}

#[test]
fn new_git_merge_with_the_parents_of_a_discarded_resolution_does_not_land() {
    let (_cluster, bob) = resolve_land_in_git();
    bob.run_git("switch main");
    bob.run_json(&["status"]);
    bob.run_git("switch -C task task~1");
    bob.run_git("merge --no-edit --strategy-option=ours main");
    assert_eq!(bob.run_json(&["commit", "--push"]).get("landed"), None);
}

/// Returns an agent with a conflicted revert as 0.4.0 left it: without its target, and with one parent in `.git`.
fn start_revert_of_earlier_release() -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["library.txt"]);
    land_task(&alice, "second", &["library.txt"]);
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.try_json(&["revert", "main~1"])
        .expect_error(3, "merge_conflict");
    fs::remove_dir_all(bob.directory.join(".weir/state")).unwrap();
    fs::remove_file(bob.directory.join(".git/MERGE_HEAD")).unwrap();
    let path = ".git/weir/record.json";
    let mut record: serde_json::Value = serde_json::from_str(&bob.read_file(path)).unwrap();
    record["position"]["parents"].as_array_mut().unwrap().pop();
    record["head"]["merge_commits"] = serde_json::json!([]);
    bob.write_file(path, record.to_string());
    super::cache::remove_record_version(&bob);
    (cluster, bob)
}

#[test]
fn git_works_during_a_conflicted_revert_of_an_earlier_release() {
    let (_cluster, bob) = start_revert_of_earlier_release();
    bob.run_json(&["status"]);
    assert_eq!(
        bob.run_git("diff --name-only --diff-filter=U"),
        "library.txt"
    );
    bob.run_git("checkout --theirs library.txt");
    bob.run_git("add library.txt");
    assert_eq!(bob.try_json(&["commit"]).exit_status, Some(3));
    bob.write_file("library.txt", "resolved\n");
    bob.commit_and_push("Resolved");
    assert_eq!(read_from_main(&bob, "library.txt"), "resolved\n");
}

#[test]
fn abort_of_a_conflicted_revert_of_an_earlier_release_replaces_the_index() {
    let (_cluster, bob) = start_revert_of_earlier_release();
    bob.run_json(&["merge", "--abort"]);
    assert_eq!(bob.run_git("status --short"), "");
}

#[test]
fn git_works_during_a_conflict_between_the_first_and_the_third_parent() {
    let (_cluster, alice) = start_project();
    let commit_task = |branch: &str, path| {
        start_task(&alice, branch);
        alice.write_file(path, format!("{branch}\n"));
        alice.commit_and_push(branch)
    };
    // weir sorts the merged parents by id.
    let [second_id, third_id] = (0..)
        .map(|round| {
            ["other.txt", "added.txt"].map(|path| commit_task(&format!("{path}-{round}"), path))
        })
        .find(|ids| ids.is_sorted())
        .unwrap();
    commit_task("task", "added.txt");
    alice
        .try_json(&["merge", &second_id, &third_id])
        .expect_error(3, "merge_conflict");
    assert_eq!(
        alice.run_git("diff --name-only --diff-filter=U"),
        "added.txt"
    );
}

#[test]
fn git_changes_the_index_of_a_merge_that_the_daemon_has_read_ahead() {
    let (_cluster, alice) = start_project();
    for branch in ["theirs", "ours"] {
        start_task(&alice, branch);
        alice.write_file("conflict", branch);
        alice.write_file(format!("{branch}.txt"), branch);
        alice.commit_and_push(branch);
    }
    (alice.try_json(&["merge", "theirs"])).expect_error(3, "merge_conflict");
    wait_until("the record has the merge's added file", || {
        (alice.read_file(".git/weir/record.json")).contains("theirs.txt")
    });
    alice.write_file("conflict", "resolved");
    alice.write_file("forced.log", "forced");
    alice.run_git("add --force conflict forced.log");
    alice.commit_and_push("Merge");
    let files = alice.try_git("ls-tree --name-only HEAD").expect_success();
    for path in ["forced.log", "ours.txt", "theirs.txt"] {
        assert!(files.lines().any(|line| line == path), "{files}");
    }
    assert!(list_changed_paths(&alice).is_empty());
}
