//! What weir commits after git has changed the tree.

use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project, start_task};
use crate::support::{Agent, Cluster, can_mount_trees};

#[test]
fn private_commits_and_stashes_stay_local_until_weir_commits_the_files() {
    let (_cluster, alice) = start_project();
    alice.run_git("init");
    alice.run_git("checkout -b feature");
    alice.write_file("feature.txt", "feature\n");
    alice.run_git("add --all");
    alice.run_git("commit -m Checkpoint");
    alice.write_file("scratch.txt", "");
    alice.write_file("build.log", "");
    alice.run_git("stash --all");
    alice.run_git("clean -fdx");
    assert_eq!(list_changed_paths(&alice), ["feature.txt"]);
    // A command that fails leaves git as it was.
    alice
        .try_json(&["restore", "absent"])
        .expect_error(1, "not_found");
    assert_eq!(alice.run_git("log --format=%s"), "Checkpoint Base");

    assert_eq!(
        alice.run_json(&["commit", "-m", "Feature"])["branch"],
        "feature"
    );
    assert_eq!(alice.run_git("log --format=%s"), "Feature Base");
    assert!(alice.run_git("reflog").contains("Checkpoint"));
    alice.run_json(&["land"]);
    alice.run_git("stash pop");
    assert_eq!(list_changed_paths(&alice), ["scratch.txt"]);
}

#[test]
fn checkout_and_reset_move_weir_and_keep_its_commits() {
    let (_cluster, alice) = start_project();
    land_task(&alice, "before", &["library.txt"]);
    let base_id = alice.run_json(&["status"])["id"].take();
    start_task(&alice, "task");
    alice.write_file("library.txt", "task\n");
    let task_id = alice.run_json(&["commit", "-m", "Task"])["id"].take();
    for (command_line, id, branch, change_count) in [
        ("checkout main", &base_id, "main", 0),
        ("checkout task", &task_id, "task", 0),
        ("reset --soft HEAD~1", &base_id, "task", 1),
        ("reset --hard", &base_id, "task", 0),
        (
            "commit --amend --allow-empty -m Amended",
            &base_id,
            "task",
            0,
        ),
    ] {
        alice.run_git(command_line);
        let status = alice.run_json(&["status"]);
        assert_eq!(
            (&status["id"], &status["branch"]),
            (id, &branch.into()),
            "{command_line}"
        );
        assert_eq!(
            list_changed_paths(&alice).len(),
            change_count,
            "{command_line}"
        );
    }
    assert_eq!(alice.run_json(&["checkout", "task"])["id"], task_id);

    // An edit of a file that differs between the branches is an edit of the version that git wrote.
    alice.run_git("checkout -b other main");
    alice.write_file("library.txt", "other\n");
    assert!(
        alice
            .run(&["diff"])
            .expect_success()
            .ends_with("-before\n+other\n")
    );
}

#[test]
fn old_private_branch_reverts_no_landed_work() {
    let (_cluster, alice) = start_project();
    land_task(&alice, "before", &["library.txt"]);
    for (name, command_line) in [
        ("plain", "reset --hard"),
        ("merged", "merge --no-edit main"),
        ("rebased", "rebase main"),
    ] {
        alice.run_git(&format!("checkout -b {name}"));
        alice.write_file(name, name);
        alice.run_git("add --all");
        alice.run_git("commit -m Private");
        alice.run_git("checkout main");
        let fix = format!("fix-{name}");
        land_task(&alice, &fix, &["library.txt"]);
        alice.run_git(&format!("switch {name}"));
        alice.run_git(command_line);
        assert_eq!(list_changed_paths(&alice), [name]);
        alice.commit_and_push(name);
        alice.run_json(&["land"]);
        assert_eq!(read_from_main(&alice, "library.txt"), format!("{fix}\n"));
        assert_eq!(read_from_main(&alice, name), name);
    }
}

/// Returns an agent whose `land` has a conflict in `library.txt`, and has merged `added.txt` and `source/main.txt`.
fn start_conflict() -> (Cluster, Agent) {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    start_task(&bob, "task");
    bob.write_file("library.txt", "task\n");
    bob.commit_and_push("Task");
    land_task(
        &alice,
        "fix",
        &["added.txt", "library.txt", "source/main.txt"],
    );
    bob.try_json(&["land"]).expect_error(3, "merge_conflict");
    (cluster, bob)
}

#[test]
fn pending_merge_is_staged_so_clean_and_restore_keep_the_other_side() {
    let (_cluster, bob) = start_conflict();
    assert_eq!(
        bob.run_git("status --short"),
        "A added.txt UU library.txt M source/main.txt"
    );
    for command_line in [
        "clean -fd",
        "checkout --ours library.txt",
        "add library.txt",
        "restore .",
        "commit -m Merge",
    ] {
        bob.run_git(command_line);
    }
    assert_eq!(bob.run_json(&["commit", "--push"])["landed"], true);
    let contents =
        ["added.txt", "library.txt", "source/main.txt"].map(|path| read_from_main(&bob, path));
    assert_eq!(contents, ["fix\n", "task\n", "fix\n"]);
}

#[test]
fn hard_reset_aborts_a_pending_merge() {
    let (_cluster, bob) = start_conflict();
    bob.run_git("reset --hard");
    bob.write_file("library.txt", "fix\n");
    bob.commit_and_push("Agree");
    bob.run_json(&["land"]);
    assert_eq!(read_from_main(&bob, "added.txt"), "fix\n");
    assert_eq!(read_from_main(&bob, "source/main.txt"), "fix\n");
}

#[test]
fn merge_in_git_becomes_a_merge_in_weir() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    alice.write_file("task.txt", "");
    alice.commit_and_push("Task");
    alice.run_git("branch kept");
    land_task(&alice, "fix", &["library.txt"]);
    alice.run_git("checkout -b task kept");
    alice.run_git("merge --no-edit main");
    alice.commit_and_push("Merge");
    assert_eq!(alice.run_git("log --format=%s main..HEAD"), "Merge Task");
    assert_eq!(alice.run_git("diff --name-only main...HEAD"), "task.txt");
}

#[test]
fn added_tree_with_a_stash_is_not_removed_whether_plain_or_mounted() {
    let (cluster, alice) = start_project();
    for options in [&[][..], &["--mount"]]
        .into_iter()
        .take(1 + usize::from(can_mount_trees()))
    {
        alice.run_json(&[&["worktree", "add", "../bob"], options].concat());
        let bob = Agent::new(cluster.get_root().join("bob"), "bob");
        bob.write_file("source/main.txt", "stashed");
        bob.run_git("stash --all");
        land_task(&bob, &format!("task-{}", options.len()), &["library.txt"]);
        alice
            .try_json(&["worktree", "remove", "../bob"])
            .expect_error(1, "uncommitted_changes");
        bob.run_git("stash pop");
        assert_eq!(bob.run_git("status --short"), "M source/main.txt");
        bob.run_git("restore .");
        alice.run_json(&["worktree", "remove", "../bob"]);
    }
}

#[test]
fn unrelated_head_is_not_committed() {
    let (_cluster, alice) = start_project();
    let unrelated_id = alice.run_git("commit-tree -m Unrelated HEAD^{tree}");
    land_task(&alice, "fix", &["library.txt"]);
    alice.run_git(&format!("checkout {unrelated_id}"));
    alice
        .try_json(&["commit", "-m", "Revert"])
        .expect_error(1, "invalid_state");
    assert!(
        alice
            .run(&["status"])
            .stderr
            .contains("descends from no commit")
    );
    alice.run_json(&["checkout", "HEAD", "--force"]);
    assert_eq!(alice.run_git("status --short --branch"), "## main");
    assert_eq!(alice.read_file("library.txt"), "fix\n");
}

#[test]
fn previously_ignored_file_stays_out_of_commits_after_a_stash() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    bob.write_file("secret.log", "secret");
    land_task(&alice, "rules", &[".gitignore"]);
    start_task(&bob, "task");
    bob.run_git("stash --include-untracked");
    bob.run_json(&["status"]);
    bob.run_git("stash pop");
    assert_eq!(bob.read_file("secret.log"), "secret");
    assert_eq!(list_changed_paths(&bob), [""; 0]);
}

#[test]
fn ignored_file_stays_out_of_commits_if_its_rule_is_removed_while_it_is_stashed() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    for path in ["secret.log", "logs/secret.log", "new.txt"] {
        bob.write_file(path, "secret");
    }
    bob.run_git("stash --all");
    land_task(&alice, "rules", &[".gitignore"]);
    start_task(&bob, "task");
    bob.run_json(&["status"]);
    bob.run_git("stash pop");
    assert_eq!(bob.read_file("logs/secret.log"), "secret");
    assert_eq!(list_changed_paths(&bob), ["new.txt"]);
}
