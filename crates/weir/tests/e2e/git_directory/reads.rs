//! What git reads after weir has changed the tree.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use super::{
    GitUser, land_task, leave_update_pending, list_changed_paths, start_project, start_task,
};
use crate::support::{Agent, Cluster, CommandExt};

const SCOPE: [&str; 4] = ["--branch", "main", "--depth", "1"];

#[test]
fn receiver_sees_the_whole_task_against_its_fork_point_with_and_without_a_daemon() {
    let (cluster, alice) = start_project();
    land_task(&alice, "before", &["library.txt"]);
    start_task(&alice, "task");
    alice.write_file("source.txt", "sorts before the directory");
    alice.write_file(
        "large",
        Vec::from_iter((0..1_500_000_u32).flat_map(u32::to_le_bytes)),
    );
    alice.commit_and_push("First");
    fs::remove_file(alice.directory.join("library.txt")).unwrap();
    alice.write_file("library.txt/run", "");
    fs::set_permissions(
        alice.directory.join("library.txt/run"),
        PermissionsExt::from_mode(0o755),
    )
    .unwrap();
    symlink("source", alice.directory.join("link")).unwrap();
    let id = alice.commit_and_push("Second");
    land_task(&alice, "after", &["other.txt"]);

    for (name, options) in [("bob", &[][..]), ("carol", &["--no-daemon"])] {
        let agent = cluster.clone_agent(name, &[&SCOPE, options].concat());
        agent.run_json(&["checkout", &id]);
        // The edit keeps the size, and with a daemon it precedes the index.
        agent.write_file("source/main.txt", "new\n");
        agent.write_file("build.log", "");
        assert_eq!(agent.run_git("diff-files --name-only"), "source/main.txt");
        assert_eq!(
            agent.run_git("status --short --branch"),
            "## task M source/main.txt"
        );
        assert_eq!(
            agent.run_git("log --format=%s origin/main..HEAD"),
            "Second First"
        );
        assert_eq!(
            agent.run_git("diff --name-only main...HEAD"),
            "large library.txt library.txt/run link source.txt"
        );
        assert_eq!(agent.run_git("show main:library.txt"), "before");
        assert_eq!(
            agent.run_git("write-tree"),
            agent.run_git("rev-parse HEAD^{tree}")
        );
        agent.run_git("fsck --strict");
    }
}

#[test]
fn no_reader_sees_the_previous_checkout() {
    let (_cluster, alice) = start_project();
    start_task(&alice, "task");
    let git_directory = alice.directory.join(".git");
    for round in 0..12 {
        let branch = format!("task-{round}");
        alice.write_file(&branch, "");
        alice.run_json(&["commit", "-m", &branch, "--branch", &branch]);
        std::thread::scope(|scope| {
            for name in ["HEAD", "index", "packed-refs"].into_iter().skip(round % 4) {
                let (path, branch) = (git_directory.join(name), &branch);
                scope.spawn(move || {
                    assert!(String::from_utf8_lossy(&fs::read(path).unwrap()).contains(branch))
                });
            }
            assert_eq!(alice.run_git("log -1 --format=%s"), branch);
        });
    }
}

#[test]
fn git_fails_after_a_crash_during_a_command_until_weir_runs() {
    let (cluster, alice) = start_project();
    Agent::new(cluster.get_root().into(), "outer").run_git("init");
    alice.run_git("branch private");
    alice.run_git("pack-refs --all");
    for (branch, repair) in [("first", &["daemon", "start"][..]), ("second", &["status"])] {
        let agent = cluster.clone_agent(branch, &[]);
        land_task(&agent, branch, &["library.txt"]);
        agent.kill_daemon();
        leave_update_pending(&agent);
        for command_line in [
            "status",
            "rev-parse HEAD",
            "log main",
            "ls-files",
            "reset --hard",
            "clean -fd",
        ] {
            assert_eq!(
                agent.try_git(command_line).exit_status,
                Some(128),
                "{command_line}"
            );
        }
        let message = agent.try_git("status").stderr;
        assert!(message.contains("run `weir status`"), "{message}");
        agent.run_json(repair);
        assert_eq!(agent.run_git("show HEAD:library.txt"), branch);

        alice.run_json(&["daemon", "start"]);
        start_task(&alice, &format!("after-{branch}"));
        alice.kill_daemon();
        assert_eq!(
            alice.run_git("show HEAD:library.txt private:library.txt"),
            format!("{branch} old")
        );
    }
    alice.run_json(&["daemon", "start"]);
    land_task(&alice, "third", &["library.txt"]);
    alice.run_json(&["daemon", "stop"]);
    assert_eq!(alice.run_git("show HEAD:library.txt"), "third");
}

#[test]
fn git_directory_that_weir_did_not_make_is_never_changed() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-git"]);
    alice.run_json(&["worktree", "add", "../carol", "--no-git"]);
    let carol = Agent::new(cluster.get_root().join("carol"), "carol");
    fs::remove_dir_all(alice.directory.join(".git")).unwrap();
    for (agent, branch) in [(&alice, "first"), (&bob, "second"), (&carol, "third")] {
        assert!(!agent.directory.join(".git").exists());
        for command_line in ["init", "add library.txt", "commit -m Own"] {
            agent.run_git(command_line);
        }
        let read_files = || {
            ["HEAD", "index", "packed-refs"]
                .map(|name| fs::read(agent.directory.join(".git").join(name)).ok())
        };
        let expected = read_files();
        land_task(agent, branch, &["library.txt"]);
        assert_eq!(read_files(), expected);
        assert_eq!(agent.run_git("log --all --format=%s"), "Own");
        agent
            .try_json(&["git", "init"])
            .expect_error(1, "already_exists");
        fs::remove_dir_all(agent.directory.join(".git")).unwrap();
        agent.run_json(&["git", "init"]);
        assert_eq!(agent.run_git("show HEAD:library.txt"), branch);
    }
}

#[test]
fn task_on_imported_history_has_the_trees_of_an_export_and_other_commit_ids() {
    let cluster = Cluster::start(2);
    let project = Agent::new(cluster.get_root().join("project"), "project");
    project.write_file("file", "old");
    project.run_git("init --initial-branch=main");
    project.run_git("add file");
    project.run_git("commit -m First");
    project.run_git(&format!(
        "update-index --add --cacheinfo 160000,{},module",
        "1".repeat(40)
    ));
    project.run_git("commit -m Second");
    let alice = cluster.clone_agent("alice", &[]);
    assert_eq!(
        alice.run_git("status --short --branch"),
        "## No commits yet on main"
    );
    alice.run_json(&["git", "import", "../project", "--push"]);
    start_task(&alice, "task");
    alice.write_file("file", "new");
    alice.commit_and_push("Third");
    alice.run_json(&["git", "export", "../project"]);
    assert_eq!(
        alice.run_git("rev-parse main^{tree} task^{tree}"),
        project.run_git("rev-parse main^{tree} task^{tree}")
    );
    let exported_ids = project.run_git("rev-list --all");
    assert!((alice.run_git("rev-list --all").split(' ')).all(|id| !exported_ids.contains(id)));
    assert_eq!(alice.run_git("log --format=%s"), "Third Second First");
    assert_eq!(alice.run_git("status --short"), "");
    alice.run_git("fsck --strict");
    alice.run_git("reset --hard");
    assert!(list_changed_paths(&alice).is_empty());
}

#[test]
fn origin_main_gains_a_direct_commit_when_it_lands() {
    let (_cluster, alice) = start_project();
    alice.write_file("library.txt", "new\n");
    alice.run_json(&["commit", "-m", "Direct"]);
    assert_eq!(alice.run_git("log --format=%s origin/HEAD..main"), "Direct");
    alice.write_file("staged.txt", "");
    alice.run_git("add staged.txt");
    alice.run_json(&["push"]);
    assert_eq!(alice.run_git("log --format=%s origin/main"), "Direct Base");
    assert_eq!(alice.run_git("diff --cached --name-only"), "staged.txt");
}

#[test]
fn nearest_tag_describes_the_task_on_a_scoped_leaf() {
    let (cluster, alice) = start_project();
    land_task(&alice, "first", &["library.txt"]);
    alice.run_json(&["tag", "v1"]);
    land_task(&alice, "second", &["library.txt"]);
    let second_id = alice.run_json(&["status"])["id"].take();
    land_task(&alice, "third", &["library.txt"]);
    let bob = cluster.clone_agent("bob", &SCOPE);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v1");
    assert_eq!(bob.run_git("show v1:library.txt"), "first");

    alice.run_json(&["tag", "v2", second_id.as_str().unwrap()]);
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v2");
    land_task(&alice, "fourth", &["library.txt"]);
    alice.run_json(&["tag", "v3"]);
    bob.run_json(&["pull"]);
    assert_eq!(bob.run_git("describe --tags --abbrev=0"), "v2");
    assert_eq!(alice.run_git("describe --tags"), "v3");
}

#[test]
fn placeholders_that_a_power_loss_zeroed_are_repaired() {
    let (_cluster, alice) = start_project();
    alice.run_git("branch private");
    alice.run_git("pack-refs --all");
    land_task(&alice, "first", &["library.txt"]);
    alice.kill_daemon();
    for name in ["HEAD", "index", "packed-refs"] {
        let path = alice.directory.join(".git").join(name);
        fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    }
    alice.run_json(&["status"]);
    assert_eq!(
        alice.run_git("show HEAD:library.txt private:library.txt"),
        "first old"
    );
}

#[test]
fn files_that_a_power_loss_left_with_the_length_of_their_placeholder_are_repaired() {
    for (name, length) in [("packed-refs", 56), ("index", 55)] {
        let (_cluster, alice) = start_project();
        alice.run_git("branch private");
        alice.run_git("pack-refs --all");
        land_task(&alice, "first", &["library.txt"]);
        alice.run_git("status");
        alice.kill_daemon();
        let path = alice.directory.join(".git").join(name);
        fs::write(&path, &fs::read(&path).unwrap()[..length]).unwrap();
        alice.run_json(&["status"]);
        assert_eq!(
            alice.run_git("show HEAD:library.txt :library.txt private:library.txt"),
            "first first old"
        );
    }
}

#[test]
fn forced_checkout_discards_a_private_commit_even_if_the_daemon_is_killed() {
    let (_cluster, alice) = start_project();
    alice.write_file("library.txt", "discarded\n");
    alice.run_git("commit --all -m Discarded");
    alice.run_json(&["checkout", "HEAD", "--force"]);
    alice.kill_daemon();
    alice.run_json(&["status"]);
    assert_eq!(
        alice.run_git("show HEAD:library.txt :library.txt"),
        "old old"
    );
}

#[test]
fn tar_reads_a_tree_in_which_git_has_never_run() {
    let (_cluster, alice) = start_project();
    Command::new("tar")
        .args(["-cf", "../tree.tar", "--exclude=.weir", "."])
        .current_dir(&alice.directory)
        .run()
        .expect_success();
}

#[test]
fn archive_of_a_tree_in_which_git_has_run_has_a_whole_git_directory() {
    let (cluster, alice) = start_project();
    alice.write_file("source/main.txt", "stashed\n");
    alice.run_git("stash");
    land_task(&alice, "first", &["library.txt"]);
    let copy = Agent::new(cluster.get_root().join("copy"), "copy");
    let script =
        "mkdir ../copy && tar -cf ../tree.tar --exclude=.weir . && tar -xf ../tree.tar -C ../copy";
    Command::new("sh")
        .args(["-c", script])
        .current_dir(&alice.directory)
        .run()
        .expect_success();
    assert_eq!(
        copy.run_git("show HEAD:library.txt stash:source/main.txt"),
        "first stashed"
    );
    assert_eq!(copy.run_git("status --short"), "");
}

#[test]
fn branch_that_a_power_loss_emptied_is_repaired_only_by_a_forced_checkout() {
    let (_cluster, agent) = start_project();
    agent.write_file("library.txt", "landed");
    agent.commit_and_push("Edit");
    for (command, branch) in [
        ("switch -c private HEAD~1", "private"),
        ("reset --hard HEAD~1", "main"),
    ] {
        agent.run_git(command);
        agent.write_file(format!(".git/refs/heads/{branch}"), "");
        agent.run(&["status"]);
        let outcome = agent.run(&["commit", "-m", "Undo"]);
        assert!(
            outcome.stderr.contains("checkout main --force"),
            "{}",
            outcome.stderr
        );
        assert_ne!(outcome.exit_status, Some(0));
        agent.run_json(&["checkout", "main", "--force"]);
        assert_eq!(agent.run_git("status --short"), "");
        assert_eq!(agent.read_file("library.txt"), "landed");
    }
}
