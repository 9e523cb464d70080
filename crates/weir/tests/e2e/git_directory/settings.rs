//! Settings with which git's commit differs from the files.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::{GitUser, land_task, list_changed_paths, start_project};
use crate::support::CommandExt;

#[test]
fn sparse_checkout_without_flags_in_the_index_deletes_only_what_git_does() {
    let (_cluster, alice) = start_project();
    land_task(
        &alice,
        "base",
        &["other/deep/kept.txt", "other/removed.txt"],
    );
    alice.run_git("sparse-checkout set source");
    alice.run_git("read-tree HEAD");
    assert_eq!(list_changed_paths(&alice), [""; 0]);
    alice.run_git("rm --sparse other/removed.txt");
    for path in ["library.txt", "source/main.txt"] {
        fs::remove_file(alice.directory.join(path)).unwrap();
    }
    assert_eq!(
        list_changed_paths(&alice),
        ["library.txt", "other/removed.txt", "source/main.txt"]
    );
    alice.commit_and_push("Delete");
    assert_eq!(list_changed_paths(&alice), [""; 0]);
    alice
        .run(&["cat", "main", "other/deep/kept.txt"])
        .expect_success();

    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    assert!(
        alice
            .run(&["git", "init"])
            .stderr
            .contains("deletes 1 absent file")
    );
}

#[test]
fn mode_that_git_would_not_commit_is_refused() {
    let (_cluster, alice) = start_project();
    let set_mode = |path, mode| {
        fs::set_permissions(alice.directory.join(path), PermissionsExt::from_mode(mode)).unwrap()
    };
    alice.run_git("config core.fileMode false");
    set_mode("library.txt", 0o755);
    alice.run_git("update-index --chmod=+x source/main.txt");
    let error = alice
        .try_json(&["commit", "-m", "Modes"])
        .expect_error(1, "invalid_state");
    assert_eq!(
        error["paths"],
        serde_json::json!(["library.txt", "source/main.txt"])
    );
    set_mode("library.txt", 0o644);
    set_mode("source/main.txt", 0o755);
    let tree_id = alice.run_git("write-tree");
    alice.commit_and_push("Modes");
    assert_eq!(alice.run_git("rev-parse HEAD^{tree}"), tree_id);
    alice.write_file("source/main.txt", "edited\n");
    alice.commit_and_push("Edit");
}

#[test]
fn merge_with_an_autostash_is_left_for_git_to_finish() {
    for is_discarded in [false, true] {
        let (_cluster, alice) = start_project();
        for branch in ["side", "task"] {
            alice.run_git(&format!("switch -c {branch} main"));
            alice.write_file("library.txt", branch);
            alice.run_git("commit --all -m Edit");
        }
        alice.write_file("source/main.txt", "uncommitted");
        assert_eq!(alice.try_git("merge --autostash side").exit_status, Some(1));
        alice.write_file("library.txt", "resolved");
        alice.run_git("add library.txt");
        alice
            .try_json(&["commit", "-m", "Merge"])
            .expect_error(1, "invalid_state");
        if is_discarded {
            alice.run_json(&["checkout", "HEAD", "--force"]);
            alice.write_file("library.txt", "other");
        } else {
            alice.run_git("commit -m Merge");
            assert_eq!(alice.read_file("source/main.txt"), "uncommitted");
        }
        alice.run_json(&["commit", "-m", "Merge"]);
    }
}

#[test]
fn file_that_was_added_outside_a_sparse_checkout_can_be_deleted() {
    let (_cluster, alice) = start_project();
    alice.run_git("sparse-checkout set elsewhere");
    alice.write_file("tools/debug", "debug");
    alice.commit_and_push("Add");
    fs::remove_file(alice.directory.join("tools/debug")).unwrap();
    assert_eq!(list_changed_paths(&alice), ["tools/debug"]);
}

#[test]
fn file_mode_setting_is_that_of_the_caller_and_not_the_daemon() {
    let (_cluster, alice) = start_project();
    fs::set_permissions(
        alice.directory.join("library.txt"),
        PermissionsExt::from_mode(0o755),
    )
    .unwrap();
    let variables = [
        ("GIT_CONFIG_COUNT", "1"),
        ("GIT_CONFIG_KEY_0", "core.fileMode"),
        ("GIT_CONFIG_VALUE_0", "false"),
    ];
    let outcome = alice
        .build_command(&["commit", "-m", "Mode"])
        .envs(variables)
        .run();
    assert!(
        outcome.stderr.contains("core.fileMode"),
        "{}",
        outcome.stderr
    );
}

#[test]
fn files_outside_the_sparse_checkout_of_a_deleted_git_directory_are_not_deleted() {
    let (_cluster, alice) = start_project();
    land_task(
        &alice,
        "base",
        &["hidden/file", "removed/file", "restored/file"],
    );
    alice.run_git("sparse-checkout set source");
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    alice.run_json(&["git", "init"]);
    alice.write_file("source/main.txt", "edited");
    alice
        .try_json(&["commit", "-m", "Edit"])
        .expect_error(1, "invalid_state");
    alice.run_json(&["restore", "restored"]);
    alice.run_json(&["commit", "-m", "Remove", "removed", "--allow", "removed"]);
    alice.run_git("sparse-checkout set source restored");
    alice.commit_and_push("Edit");
    for (path, exit_status) in [
        ("hidden/file", 0),
        ("removed/file", 1),
        ("restored/file", 0),
    ] {
        assert_eq!(
            alice.run(&["cat", "main", path]).exit_status,
            Some(exit_status)
        );
    }
}

#[test]
fn file_outside_a_sparse_checkout_is_not_deleted_if_only_others_have_flags() {
    let (_cluster, alice) = start_project();
    land_task(&alice, "base", &["flagged/file", "other/file"]);
    alice.run_git("sparse-checkout set source");
    alice.run_git("read-tree HEAD");
    alice.run_git("update-index --skip-worktree flagged/file");
    alice.write_file("source/main.txt", "edited");
    alice
        .try_json(&["commit", "-m", "Edit"])
        .expect_error(1, "invalid_state");
    alice.run_json(&["commit", "--dry-run", "--allow", "other"]);
    alice.run_git("sparse-checkout reapply");
    assert_eq!(
        alice.run_json(&["commit", "-m", "Edit"])["changed_file_count"],
        1
    );
}

#[test]
fn commit_without_a_git_directory_keeps_the_files_outside_its_sparse_checkout() {
    let (cluster, alice) = start_project();
    land_task(&alice, "base", &["hidden/file"]);
    for (name, options) in [
        ("daemon", &[][..]),
        ("direct", &["--no-daemon"]),
        ("initialized", &[]),
    ] {
        let agent = cluster.clone_agent(name, options);
        agent.run_git("sparse-checkout set source");
        fs::remove_dir_all(agent.directory.join(".git")).unwrap();
        if name == "initialized" {
            agent.run_git("init");
        }
        agent.write_file("source/main.txt", "edited");
        agent.run(&["cat", "HEAD", "hidden/file"]).expect_success();
        for _ in 0..2 {
            let error = agent
                .try_json(&["commit", "-m", "Edit"])
                .expect_error(1, "invalid_state");
            assert_eq!(error["paths"], serde_json::json!(["hidden/file"]));
        }
        agent.run_json(&["restore", "hidden"]);
        fs::remove_file(agent.directory.join("library.txt")).unwrap();
        assert_eq!(
            agent.run_json(&["commit", "-m", "Edit"])["changed_file_count"],
            2
        );
        agent.run(&["cat", "HEAD", "hidden/file"]).expect_success();
    }
}

#[test]
fn file_that_git_restored_after_git_init_can_be_deleted_later() {
    let (_cluster, alice) = start_project();
    land_task(&alice, "base", &["file"]);
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    fs::remove_file(alice.directory.join("file")).unwrap();
    alice.run_json(&["git", "init"]);
    alice.run_git("restore file");
    alice.write_file("source/main.txt", "edited");
    alice.commit_and_push("Edit");
    alice.run_git("rm file");
    alice.run_json(&["commit", "-m", "Delete"]);
}
