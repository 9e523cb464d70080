//! Commands that delete or copy `.weir` or `.git` lose no commit.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::process::Command;

use super::{GitUser, land_task, list_changed_paths, read_from_main, start_project};
use crate::support::hubs::ChildProcess;
use crate::support::{Agent, CommandExt, get_string, is_process_running, wait_until};

#[test]
fn unpushed_commit_survives_a_clean_that_deletes_nested_repositories() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.run_json(&["worktree", "add", "../carol"]);
    let carol = Agent::new(cluster.get_root().join("carol"), "carol");
    let token = &cluster.read_client_setting("token");
    bob.write_file("library.txt", "unpushed\n");
    let id = get_string(&bob.run_json(&["commit", "-m", "Unpushed"]), "id");
    bob.write_file("source/main.txt", "uncommitted\n");
    assert!(!bob.read_file(".git/weir/leaf/config.toml").contains(token));

    // A command in any tree of the leaf restores it.
    for agent in [&bob, &carol] {
        bob.run_git("clean -ffdx");
        assert!(!bob.directory.join(".weir").exists());
        assert_eq!(
            agent.run(&["cat", &id, "library.txt"]).expect_success(),
            "unpushed\n"
        );
        assert_eq!(bob.run_json(&["status"])["id"], *id);
        assert_eq!(list_changed_paths(&bob), ["source/main.txt"]);
    }
    bob.run_json(&["daemon", "stop"]);
    bob.run_json(&["push"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "unpushed\n");
    assert!(!bob.directory.join(".git/weir/leaf").exists());
}

#[test]
fn commit_during_an_outage_survives_a_clean_under_a_running_daemon() {
    let (cluster, alice) = start_project();
    cluster.stop();
    alice.write_file("library.txt", "unpushed\n");
    let id = get_string(&alice.run_json(&["commit", "-m", "Unpushed"]), "id");
    let pid = alice.get_daemon_pid().unwrap();
    alice.run_git("clean -ffdx");
    assert_eq!(alice.run_json(&["status"])["id"], *id);
    wait_until("the deleted leaf's daemon has exited", || {
        !is_process_running(pid)
    });
    let status = alice.run_json(&["status"]);
    assert_eq!(
        (&status["id"], &status["unlanded"][0]["id"]),
        (&id.clone().into(), &id.into())
    );
}

#[test]
fn clean_in_a_repository_that_replaced_git_keeps_the_leaf() {
    let (_cluster, alice) = start_project();
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    for command_line in ["init", "add --all", "clean -fdx"] {
        alice.run_git(command_line);
    }
    assert!(alice.directory.join(".weir/config.toml").exists());
}

#[test]
fn tree_with_a_private_commit_on_any_ref_is_not_removed() {
    let (cluster, alice) = start_project();
    alice.run_json(&["worktree", "add", "../bob"]);
    let bob = Agent::new(cluster.get_root().join("bob"), "bob");
    bob.run_git("commit --allow-empty -m Private");
    bob.run_git("checkout -b task origin/main");
    bob.write_file("task.txt", "");
    bob.commit_and_push("Task");
    let name = bob.run_git("for-each-ref --format=%(refname) refs/weir/replaced");
    let id = bob.run_git(&format!("rev-parse {name}"));
    for (create, delete) in [
        ("status".to_owned(), format!("update-ref -d {name}")),
        (format!("tag kept {id}"), "tag --delete kept".to_owned()),
        (
            format!("worktree add --detach ../linked {id}"),
            "worktree remove ../linked".to_owned(),
        ),
    ] {
        bob.run_git(&create);
        alice
            .try_json(&["worktree", "remove", "../bob"])
            .expect_error(1, "uncommitted_changes");
        bob.run_git(&delete);
    }
    bob.run_git("update-index --skip-worktree library.txt");
    bob.write_file("library.txt", "hidden\n");
    alice
        .try_json(&["worktree", "remove", "../bob"])
        .expect_error(1, "uncommitted_changes");
    bob.run_json(&["restore", "library.txt"]);
    alice.run_json(&["worktree", "remove", "../bob"]);
}

#[test]
fn hard_link_copy_does_not_get_the_originals_update() {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["library.txt"]);
    alice.run_json(&["worktree", "add", "../bob"]);
    let [bob, copy] = ["bob", "copy"].map(|name| Agent::new(cluster.get_root().join(name), name));
    alice.kill_daemon();
    super::leave_update_pending(&bob);
    Command::new("cp")
        .arg("-al")
        .args([&bob.directory, &copy.directory])
        .run()
        .expect_success();
    land_task(&bob, "second", &["other.txt"]);
    assert_eq!(bob.run_git("show HEAD:other.txt"), "second");
    let message = copy.try_git("status").stderr;
    assert!(message.contains("run `weir status`"), "{message}");
    copy.run_json(&["status"]);
    assert_eq!(copy.run_git("status --short --branch"), "## main");
    assert_eq!(
        copy.run_git("ls-files"),
        ".gitignore library.txt source/main.txt"
    );
    copy.run_git("fsck --strict");
}

#[test]
fn branch_whose_name_clashes_with_a_private_one_leaves_git_usable() {
    let (_cluster, alice) = start_project();
    for (private_name, name) in [("feature/part", "feature"), ("fix", "fix/part")] {
        let id = alice.run_git("commit-tree -p HEAD -m Private HEAD^{tree}");
        alice.run_git(&format!("branch {private_name} {id}"));
        alice.write_file("library.txt", name);
        alice.run_json(&["commit", "-m", "Task", "--branch", name]);
        alice.run_git("commit --allow-empty -m Checkpoint");
        alice.run_git("gc");
        assert_eq!(
            alice.run_git(&format!("rev-parse refs/weir/replaced/{id}")),
            id
        );
    }
}

#[test]
fn clean_does_not_find_the_state_of_a_mounted_tree() {
    if !crate::support::can_mount_trees() {
        return;
    }
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--mount"]);
    bob.write_file("library.txt", "uncommitted\n");
    assert_eq!(bob.run_git("clean -ffdx"), "");
    assert_eq!(list_changed_paths(&bob), ["library.txt"]);
}

#[test]
fn unpushed_commit_survives_a_clean_in_a_repository_that_weir_did_not_make() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    let config = fs::read(cluster.get_client_config()).unwrap();
    bob.write_file("library.txt", "unpushed\n");
    let id = get_string(&bob.run_json(&["commit", "-m", "Unpushed"]), "id");
    bob.write_file("source/main.txt", "uncommitted\n");
    bob.run_git("add --all");
    bob.run_git("clean -ffdx");
    assert!(!bob.directory.join(".weir").exists());
    assert!(!bob.directory.join(".git/weir").exists());
    assert_eq!(bob.run_json(&["status"])["id"], *id);
    assert_eq!(list_changed_paths(&bob), ["source/main.txt"]);
    bob.write_file(".weir/config.toml", config);
    bob.run_json(&["daemon", "stop"]);
    bob.run_json(&["push"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "unpushed\n");
}

#[test]
fn opening_a_leaf_links_the_unpushed_commits_of_an_earlier_release() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.write_file("library.txt", "unpushed\n");
    let id = get_string(&bob.run_json(&["commit", "-m", "Unpushed"]), "id");
    fs::remove_dir_all(bob.directory.join(".git/weir/leaf")).unwrap();
    bob.run_json(&["status"]);
    bob.run_git("clean -ffdx");
    assert_eq!(bob.run_json(&["status"])["id"], *id);
}

#[test]
fn deleted_leaf_is_not_restored_in_a_new_directory_of_the_tree_around_it() {
    let (cluster, alice) = start_project();
    let scratch = cluster.clone_agent("alice/scratch", &["--no-git", "--no-daemon"]);
    scratch.write_file("experiment.txt", "");
    scratch.run_json(&["commit", "-m", "Unpushed"]);
    assert!(alice.directory.join(".git/weir-unpushed").exists());
    fs::remove_dir_all(&scratch.directory).unwrap();
    scratch.write_file("new.txt", "");
    assert_eq!(list_changed_paths(&scratch), ["scratch/new.txt"]);
}

#[test]
fn links_move_with_another_repository_and_are_not_committed() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    assert_eq!(list_changed_paths(&bob), [""; 0]);
    // A copy has other inodes and birth times, as a directory of an image's layer does after its first write.
    let copy = Agent::new(cluster.get_root().join("copy"), "bob");
    let mut command = std::process::Command::new("cp");
    command
        .arg("-a")
        .args([&bob.directory, &copy.directory])
        .run()
        .expect_success();
    copy.run_git("clean -ffdx");
    assert_eq!(
        copy.run(&["cat", "HEAD", "library.txt"]).expect_success(),
        "unpushed\n"
    );
}

#[test]
fn links_that_the_previous_release_made_beside_the_repository_are_restored() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    let [root, git] = ["", ".git"].map(|name| bob.directory.join(name).metadata().unwrap());
    let [root_time, git_time] = [&root, &git].map(|metadata| {
        let birth_time = metadata.created().unwrap();
        birth_time
            .duration_since(std::time::UNIX_EPOCH)
            .unwrap()
            .as_nanos()
    });
    let old_name = format!(".weir-unpushed-{}-{root_time}-{git_time}", root.ino());
    let mut entries = bob.directory.join(".git/weir-unpushed").read_dir().unwrap();
    fs::rename(
        entries.next().unwrap().unwrap().path(),
        cluster.get_root().join(&old_name),
    )
    .unwrap();
    bob.run_git("clean -ffdx");
    assert_eq!(
        bob.run(&["cat", "HEAD", "library.txt"]).expect_success(),
        "unpushed\n"
    );
    assert!(!cluster.get_root().join(old_name).exists());
}

#[test]
fn commit_needs_a_push_if_another_repository_cannot_hold_the_links() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    bob.run_git("init");
    bob.write_file(".git/weir-unpushed", "");
    bob.write_file("library.txt", "pushed\n");
    let error = bob
        .try_json(&["commit", "-m", "Work"])
        .expect_error(1, "invalid_state");
    assert!(get_string(&error, "hint").contains("--push"), "{error}");
    bob.commit_and_push("Work");
    assert_eq!(read_from_main(&alice, "library.txt"), "pushed\n");
}

#[test]
fn tree_with_an_unlanded_commit_is_not_removed() {
    let (cluster, alice) = start_project();
    alice.run_json(&["worktree", "add", "../second"]);
    let root = cluster.get_root().join("second");
    let run_in_tree = |arguments: &[&str]| {
        alice
            .build_command(arguments)
            .current_dir(&root)
            .run()
            .expect_success()
    };
    std::fs::write(root.join("work.txt"), "work").unwrap();
    run_in_tree(&["commit", "-m", "Work"]);
    alice
        .try_json(&["worktree", "remove", "../second"])
        .expect_error(1, "invalid_state");
    run_in_tree(&["push"]);
    alice.run_json(&["worktree", "remove", "../second"]);
    assert_eq!(super::read_from_main(&alice, "work.txt"), "work");
}

#[test]
fn command_in_a_partly_deleted_tree_does_not_use_the_first_tree() {
    let (_cluster, alice) = start_project();
    alice.run_json(&["worktree", "add", "../second"]);
    alice.run_json(&["worktree", "remove", "../second"]);
    let removed_directory = alice.directory.join(".weir/removed-trees");
    wait_until("the removed tree is deleted", || {
        fs::read_dir(&removed_directory).unwrap().next().is_none()
    });
    alice.write_file("work.txt", "committed");
    alice.run_json(&["commit", "-m", "Work"]);
    alice.write_file("work.txt", "edited");

    // The background deletion leaves this state once it has deleted the tree's `.weir`.
    let current_directory = removed_directory.join("1/src");
    fs::create_dir_all(&current_directory).unwrap();
    let outcome = alice
        .build_command(&["--json", "checkout", "HEAD", "--force"])
        .current_dir(&current_directory)
        .run();
    assert_eq!(alice.read_file("work.txt"), "edited");
    outcome.expect_error(1, "not_a_repository");
}

#[test]
fn unpushed_commit_survives_a_clean_in_another_repository_without_a_state_directory() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git", "--no-daemon"]);
    let run_weir = |arguments: &[&str]| {
        bob.build_command(arguments)
            .env("XDG_STATE_HOME", "/dev/null")
            .run()
    };
    bob.run_git("init");
    bob.write_file("library.txt", "unpushed\n");
    run_weir(&["commit", "-m", "Unpushed"]).expect_success();
    bob.run_git("clean -ffdx");
    assert_eq!(
        run_weir(&["cat", "HEAD", "library.txt"]).exit_status,
        Some(0),
        "git clean -ffdx deletes commits that have no links"
    );
}

#[test]
fn commit_whose_links_fail_is_confirmed_only_once_it_is_pushed() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.write_file(".git/weir/leaf", "");
    bob.write_file("library.txt", "unlinked\n");
    let error = (bob.try_json(&["commit", "-m", "Work"])).expect_error(1, "invalid_state");
    assert!(get_string(&error, "hint").contains("weir push"), "{error}");
    assert_eq!(bob.run_json(&["status"])["id"], error["id"]);
    bob.run_json(&["push"]);
    assert_eq!(read_from_main(&alice, "library.txt"), "unlinked\n");

    bob.run_json(&["daemon", "start"]);
    bob.write_file("library.txt", "sent by the daemon\n");
    bob.run_json(&["commit", "-m", "More"]);
    assert_eq!(bob.run_json(&["status"])["unacknowledged_count"], 0);
}

#[test]
fn commit_whose_push_is_killed_survives_a_clean_that_leaves_a_remnant() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    cluster.stop();
    bob.write_file("library.txt", "unpushed\n");
    let arguments = ["--timeout=600", "commit", "-m", "Unpushed", "--push"];
    let child = ChildProcess(bob.build_command(&arguments).spawn().unwrap());
    wait_until("the waiting command has linked the log", || {
        bob.directory.join(".git/weir/leaf/config.toml").exists()
    });
    drop(child);
    bob.run_git("clean -ffdx");
    // git leaves a directory in which the daemon deletes a file at the same time.
    bob.write_file(".weir/removed-trees/remnant", "");
    let outcome = bob.run(&["cat", "HEAD", "library.txt"]);
    assert_eq!(outcome.expect_success(), "unpushed\n");
}

/// Commits in `agent`'s tree, and starts a `push` that has opened the store and waits for the stopped hubs.
fn start_waiting_push(agent: &Agent) -> ChildProcess {
    agent.write_file("library.txt", "unpushed\n");
    agent.run_json(&["commit", "-m", "Unpushed"]);
    let config_path = agent.directory.join(".git/weir/leaf/config.toml");
    fs::remove_file(&config_path).unwrap();
    let child = agent.build_command(&["--timeout=3", "push"]).spawn();
    let child = ChildProcess(child.unwrap());
    wait_until("the push has opened the leaf", || config_path.exists());
    child
}

fn assert_commit_is_restored(agent: &Agent) {
    let outcome = agent.run(&["cat", "HEAD", "library.txt"]);
    assert_eq!(outcome.expect_success(), "unpushed\n");
}

#[test]
fn command_that_outlasts_a_clean_keeps_the_links() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    cluster.stop();
    let mut child = start_waiting_push(&bob);
    // git fails if the command creates a file during the deletion.
    bob.try_git("clean -ffdx");
    assert!(!child.0.wait().unwrap().success());
    assert_commit_is_restored(&bob);
    assert_eq!(bob.run_json(&["status"])["unacknowledged_count"], 1);
}

#[test]
fn command_that_starts_during_a_clean_keeps_the_links() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.write_file("library.txt", "unpushed\n");
    let id = get_string(&bob.run_json(&["commit", "-m", "Unpushed"]), "id");
    // git deletes the entries of `.weir` in any order.
    fs::remove_dir_all(bob.directory.join(".weir/state")).unwrap();
    bob.run_json(&["heads"]);
    fs::remove_dir_all(bob.directory.join(".weir/store")).unwrap();
    let outcome = bob.try_json(&["heads"]);
    bob.run_git("clean -ffdx");
    assert_commit_is_restored(&bob);
    assert_eq!(bob.run_json(&["status"])["unlanded"][0]["id"], *id);
    outcome.expect_error(1, "invalid_state");
}

#[test]
fn clone_keeps_the_links_of_a_leaf_that_a_clean_has_deleted_whole() {
    let (cluster, alice) = start_project();
    let outer = Agent::new(cluster.get_root().join("outer"), "bob");
    outer.write_file("file", "");
    outer.run_git("init");
    let bob = cluster.clone_agent("outer/bob", &["--no-git", "--no-daemon"]);
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["commit", "-m", "Unpushed"]);
    outer.run_git("clean -ffdx");
    let config_path = cluster.get_client_config();
    let arguments = [
        "clone",
        config_path.to_str().unwrap(),
        "bob",
        "--no-git",
        "--no-daemon",
    ];
    let error = outer.try_json(&arguments).expect_error(1, "invalid_state");
    assert!(get_string(&error, "hint").contains("weir push"), "{error}");
    fs::create_dir_all(&bob.directory).unwrap();
    (bob.build_command(&["push"]))
        .env("WEIR_TOKEN", cluster.read_client_setting("token"))
        .run()
        .expect_success();
    assert_eq!(read_from_main(&alice, "library.txt"), "unpushed\n");
    fs::remove_dir_all(&bob.directory).unwrap();
    outer.run_json(&arguments);
}

#[test]
fn mounted_leaf_without_git_commits_offline_in_another_repository() {
    if !crate::support::can_mount_trees() {
        return;
    }
    let (cluster, _alice) = start_project();
    let outer = Agent::new(cluster.get_root().join("outer"), "bob");
    outer.write_file("file", "");
    outer.run_git("init");
    let bob = cluster.clone_agent("outer/bob", &["--mount", "--no-git"]);
    cluster.stop();
    bob.write_file("library.txt", "unpushed\n");
    bob.run_json(&["--timeout=5", "commit", "-m", "Unpushed"]);
    outer.try_git("clean -ffdx");
    let outcome = bob.run(&["cat", "HEAD", "library.txt"]);
    assert_eq!(outcome.expect_success(), "unpushed\n");
}
