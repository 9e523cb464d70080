//! The index and the trees that weir derives from the previous ones, against those that git computes from the files.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::{Command, Stdio};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{GitUser, land_task, start_project};
use crate::support::{Agent, Cluster, can_mount_trees, get_string, wait_until, write_executable};

/// A directory sorts as if its name ended in a slash, which is between `.` and `0`.
const NAMES: [&str; 5] = ["a", "a-b", "a.b", "a0", "b"];
/// What git does to the index between two checkouts. Each leaves the files as they are, or is undone by `--force`.
const GIT_COMMANDS: [&str; 10] = [
    "status",
    "status",
    "add --all",
    "add --intent-to-add .",
    "rm -r --cached --force --ignore-unmatch a a0",
    "read-tree --empty",
    "read-tree HEAD",
    "update-index --index-version 4",
    "update-index --split-index",
    "-c index.skipHash=true update-index --force-write-index",
];

/// Replaces or deletes a few paths, whatever is at or above them.
fn edit_randomly(agent: &Agent, random: &mut impl Rng) {
    for _ in 0..random.random_range(1..8) {
        let mut path = agent.directory.clone();
        for _ in 0..random.random_range(1..4) {
            let _ = fs::remove_file(&path);
            fs::create_dir_all(&path).unwrap();
            path.push(NAMES.choose(random).unwrap());
        }
        let _ = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
        match random.random_range(0..8) {
            0 | 1 => {}
            2 => symlink("target", path).unwrap(),
            kind => {
                fs::write(&path, random.random_range(0..5).to_string()).unwrap();
                let mode = if kind == 3 { 0o755 } else { 0o644 };
                fs::set_permissions(path, PermissionsExt::from_mode(mode)).unwrap();
            }
        }
    }
}

/// Fails unless `HEAD`, the entries, their stat data and the cached trees all describe the files.
#[track_caller]
fn assert_index_is_exact(agent: &Agent, description: &str) {
    let run_git = |command: &str| agent.run_git(&format!("-c core.fsmonitor=false {command}"));
    // Unlike `status`, this reports each entry whose stat data differs.
    assert_eq!(run_git("diff-files --name-only"), "", "{description}");
    assert_eq!(
        run_git("ls-files --others --exclude-standard"),
        "",
        "{description}"
    );
    let tree = run_git("ls-tree -r --format=%(objectmode)%(objectname)%(path) HEAD");
    let entries = run_git("ls-files --format=%(objectmode)%(objectname)%(path)");
    assert_eq!(entries, tree, "{description}");
    run_git("fsck --strict --no-dangling");

    // git encodes the changed directories from the entries, and takes the ids and the counts of the others from the cache.
    let index_path = agent.directory.join(".git/index");
    let saved_path = index_path.with_extension("saved");
    fs::hard_link(&index_path, &saved_path).unwrap();
    let blob_id = run_git("hash-object -w /dev/null");
    run_git(&format!(
        "update-index --add --replace --cacheinfo 100644,{blob_id},a/a/probe"
    ));
    let cached_tree_id = run_git("write-tree");
    run_git("read-tree --empty");
    run_git("add --all");
    assert_eq!(
        run_git("write-tree"),
        run_git("rev-parse HEAD^{tree}"),
        "{description}"
    );
    run_git(&format!(
        "update-index --add --replace --cacheinfo 100644,{blob_id},a/a/probe"
    ));
    assert_eq!(run_git("write-tree"), cached_tree_id, "{description}");
    fs::rename(saved_path, index_path).unwrap();
}

#[test]
fn index_is_exact_after_any_sequence_of_checkouts_and_commits() {
    let seed_count = std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..3 * seed_count {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let cluster = Cluster::start(2);
        let mut agent =
            cluster.clone_agent("agent", &["--no-daemon"][..usize::from(seed % 3 == 0)]);
        if seed % 3 == 1 && can_mount_trees() {
            agent.run_json(&["worktree", "add", "../mounted", "--mount"]);
            agent = Agent::new(cluster.get_root().join("mounted"), "agent");
        }
        let mut ids = Vec::new();
        for step in 0..30 {
            edit_randomly(&agent, random);
            agent.write_file("step", step.to_string());
            let command = GIT_COMMANDS.choose(random).unwrap();
            agent.run_git(command);
            if step < 3 || random.random() {
                let reply = agent.run_json(&["commit", "-m", "Edit", "--branch", "task"]);
                ids.push(reply["id"].as_str().unwrap().to_owned());
                // A file that was written again with its old content has new stat data, as in git.
                agent.run_git("-c core.fsmonitor=false update-index --refresh");
            } else {
                agent.run_git(
                    "-c core.fsmonitor=false update-index --ignore-missing --unmerged -q --refresh",
                );
                agent.run_json(&["checkout", ids.choose(random).unwrap(), "--force"]);
                agent.run_git("clean -fd");
            }
            assert_index_is_exact(
                &agent,
                &format!("seed {seed}, step {step}, after git {command}"),
            );
        }
    }
}

#[test]
fn index_of_a_pending_merge_has_exactly_the_right_cached_trees() {
    let seed_count = std::env::var("WEIR_SEED_FACTOR").map_or(1, |text| text.parse().unwrap());
    for seed in 0..2 * seed_count {
        let random = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let cluster = Cluster::start(2);
        let is_mounted = seed % 2 == 1 && can_mount_trees();
        let agent = cluster.clone_agent("agent", &["--mount"][..usize::from(is_mounted)]);
        agent.write_file("untouched/file", "");
        agent.run_json(&["commit", "-m", "Start", "--branch", "task"]);
        let untouched_id = agent.run_git("rev-parse HEAD:untouched");
        let untouched_id = weir_gitdir::ObjectId::from_hex(untouched_id.as_bytes()).unwrap();
        let mut commit_edits = |name: &str| {
            edit_randomly(&agent, random);
            agent.write_file(name, "");
            get_string(&agent.run_json(&["commit", "-m", name]), "id")
        };
        for step in 0..8 {
            let description = format!("seed {seed}, step {step}");
            let base_id = get_string(&agent.run_json(&["status"]), "id");
            let their_id = commit_edits(&format!("theirs-{step}"));
            agent.run_json(&["checkout", &base_id]);
            commit_edits(&format!("ours-{step}"));
            let status = agent
                .try_json(&["merge", &their_id, "--no-commit"])
                .exit_status;
            assert!(matches!(status, Some(0 | 3)), "{description}");
            let index = fs::read(agent.directory.join(".git/index")).unwrap();
            assert!(index.windows(20).any(|id| id == untouched_id.as_slice()));
            agent.run_git("fsck --strict --no-dangling");

            agent.write_file(format!("theirs-{step}"), "edited after the merge");
            let conflicted_paths = agent.run_git("diff --name-only --diff-filter=U");
            for path in conflicted_paths.split_whitespace() {
                let _ = fs::remove_file(agent.directory.join(path));
                agent.try_json(&["resolve", path]);
            }
            agent.run_git("add --all");
            let cached_tree_id = agent.run_git("write-tree");
            agent.run_json(&["commit", "-m", "Merge"]);
            assert_eq!(
                agent.run_git("rev-parse HEAD^{tree}"),
                cached_tree_id,
                "{description}"
            );
            agent.run_git("-c core.fsmonitor=false update-index --refresh");
            assert_index_is_exact(&agent, &description);
        }
    }
}

#[test]
fn checkout_keeps_the_stat_data_of_unchanged_files_and_renews_that_of_reset_ones() {
    let (_cluster, alice) = start_project();
    // The checkout reads no stat data of this file, so the index has the old inode.
    let path = alice.directory.join("source/main.txt");
    fs::copy(&path, path.with_extension("new")).unwrap();
    fs::rename(path.with_extension("new"), &path).unwrap();
    let list_outdated = || alice.run_git("-c core.fsmonitor=false diff-files --name-only");
    alice.run_json(&["checkout", "main", "--new-branch", "task"]);
    assert_eq!(list_outdated(), "source/main.txt");
    assert_eq!(alice.run_git("-c core.fsmonitor=false status --short"), "");

    alice.write_file("library.txt", "edited\n");
    alice.run_json(&["checkout", "main", "--force"]);
    assert_eq!(list_outdated(), "");
}

#[test]
fn failed_checkout_leaves_none_of_the_objects_that_it_has_prepared() {
    let (_cluster, alice) = start_project();
    let base_id = get_string(&alice.run_json(&["status"]), "id");
    alice.write_file("large.txt", "line\n".repeat(200_000));
    let large_id = get_string(&alice.run_json(&["commit", "-m", "Large"]), "id");
    let tree_id = alice.run_git("rev-parse HEAD^{tree}");
    alice.run_json(&["worktree", "add", "../other", &base_id]);
    alice.run_json(&["daemon", "stop"]);
    let other = Agent::new(alice.directory.with_file_name("other"), "other");

    // The file exceeds the limit of 256 kB, and its compressed blob does not.
    let script = format!("trap '' XFSZ; ulimit -f 500; exec \"$0\" checkout {large_id}");
    let output = Command::new("sh")
        .args(["-c", &script, env!("CARGO_BIN_EXE_weir")])
        .current_dir(&other.directory)
        .output()
        .unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("large.txt: File too large"), "{error}");
    assert!(!other.directory.join(".git/weir/new-pack").exists());
    let objects = other.run_git("cat-file --batch-all-objects --batch-check");
    assert!(!objects.contains(&tree_id));
    assert_index_is_exact(&other, "after the failure");

    other.run_json(&["checkout", &large_id]);
    assert_eq!(other.run_git("rev-parse HEAD^{tree}"), tree_id);
    assert_index_is_exact(&other, "after the retry");
}

#[test]
fn checkout_keeps_an_ignored_file_that_git_has_added() {
    let (_cluster, alice) = start_project();
    let base_id = get_string(&alice.run_json(&["status"]), "id");
    land_task(&alice, "task", &["source/main.txt"]);
    alice.write_file("source/kept.log", "");
    alice.run_git("add --force source/kept.log");
    alice.run_json(&["checkout", &base_id]);
    assert_eq!(alice.run_git("status --short"), "A source/kept.log");
    alice.run_git("fsck --strict --no-dangling");
}

#[test]
fn git_reads_the_blocks_of_a_large_index_on_several_threads() {
    let cluster = Cluster::start(2);
    let agent = cluster.clone_agent("agent", &[]);
    let long_path = vec!["n".repeat(200); 15].join("/");
    agent.write_file(&long_path, "");
    for index in 0..20_100 {
        agent.write_file(format!("{}/{index}", index % 50), "");
    }
    for path in ["0/first", "9/last"] {
        agent.write_file(path, "");
        agent.run_json(&["commit", "-m", "Add"]);
        let index = fs::read(agent.directory.join(".git/index")).unwrap();
        assert_eq!(&index[index.len() - 52..][..4], b"EOIE");
        let expected = agent.run_git("ls-tree -r --name-only HEAD");
        let outcome = agent.try_git("-c index.threads=4 ls-files");
        assert_eq!(outcome.stderr, "");
        assert!(
            outcome
                .expect_success()
                .split_whitespace()
                .eq(expected.split(' '))
        );
        agent.run_git("fsck --no-dangling");
    }
}

#[test]
fn index_that_a_power_loss_has_damaged_anywhere_is_replaced_with_its_flags() {
    let (cluster, _alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    bob.run_git("update-index --assume-unchanged library.txt");
    land_task(&bob, "task", &["other.txt"]);
    let path = bob.directory.join(".git/index");
    let length = fs::read(&path).unwrap().len();
    for offset in (8..length - 20).step_by(23) {
        for is_truncated in [false, true] {
            let mut content = fs::read(&path).unwrap();
            match is_truncated {
                true => content.truncate(offset),
                false => content[offset..][..20].fill(0),
            }
            fs::write(&path, content).unwrap();
            bob.run_json(&["status"]);
            assert_eq!(
                bob.run_git("ls-files -v"),
                "H .gitignore h library.txt H other.txt H source/main.txt",
                "{offset} {is_truncated}"
            );
            bob.run_git("fsck --no-dangling");
        }
    }
}

#[test]
fn checkout_waits_for_the_lock_of_a_running_git_and_never_deletes_it() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["library.txt"]);
    bob.run_json(&["pull"]);
    // `git update-index --stdin` holds the lock until its input ends.
    bob.write_file("notes.log", "");
    let mut git = Command::new("git")
        .args(["update-index", "--add", "--stdin"])
        .current_dir(&bob.directory)
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    wait_until("git has the lock", || {
        bob.directory.join(".git/index.lock").exists()
    });
    let outcome = bob.try_json(&["checkout", "main", "--timeout", "2.5"]);
    let error = outcome.expect_error(4, "timeout");
    assert!(error.to_string().contains("index.lock"), "{error}");
    assert_eq!(bob.read_file("library.txt"), "old\n");
    assert_eq!(bob.run_git("show :library.txt"), "old");

    std::thread::scope(|scope| {
        let checkout = scope.spawn(|| bob.run_json(&["checkout", "main"]));
        // Without this delay, git usually exits before the checkout has found its lock.
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(!checkout.is_finished());
        writeln!(git.stdin.take().unwrap(), "notes.log").unwrap();
        assert!(git.wait().unwrap().success());
    });
    assert_eq!(bob.run_git("show :library.txt"), "first");
    assert_eq!(bob.run_git("status --short"), "A notes.log");
}

#[test]
fn merge_that_waits_for_a_git_commit_leaves_it_on_its_branch() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &[]);
    land_task(&alice, "first", &["other.txt"]);
    bob.run_json(&["pull"]);
    bob.run_json(&["checkout", "--new-branch", "task"]);
    bob.write_file("library.txt", "private\n");
    // `git commit --all` holds the lock while this runs.
    let hook_path = bob.directory.join(".git/hooks/pre-commit");
    write_executable(&hook_path, "#!/bin/sh\nsleep 2\n");
    std::thread::scope(|scope| {
        let git = scope.spawn(|| bob.try_git("commit --all --message private"));
        wait_until("git has the lock", || {
            bob.directory.join(".git/index.lock").exists() || git.is_finished()
        });
        assert_ne!(bob.try_json(&["merge", "main"]).exit_status, Some(0));
    });
    let outcome = bob.try_json(&["merge", "main"]);
    outcome.expect_error(1, "uncommitted_changes");
    assert_eq!(bob.run_git("log -1 --format=%s task"), "private");
}

#[test]
fn git_that_locks_the_index_during_a_checkout_does_not_put_the_old_index_back() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let [index_path, lock_path] =
        ["index", "index.lock"].map(|name| bob.directory.join(".git").join(name));
    land_task(&alice, "first", &["library.txt"]);
    // The files move without `.git`, so the next command starts its update while git has the lock.
    let [git_path, hidden_path] = [".git", "../hidden"].map(|name| bob.directory.join(name));
    bob.run_json(&["pull"]);
    fs::rename(&git_path, &hidden_path).unwrap();
    bob.run_json(&["checkout", "main"]);
    fs::rename(&hidden_path, &git_path).unwrap();
    fs::copy(&index_path, &lock_path).unwrap();
    bob.run_json(&["status"]);
    assert_ne!(bob.try_git("status").exit_status, Some(0));
    fs::rename(&lock_path, &index_path).unwrap();
    assert_ne!(bob.try_git("status").exit_status, Some(0));
    bob.run_json(&["status"]);
    assert_eq!(bob.run_git("show :library.txt"), "first");
    assert_eq!(bob.run_git("status --short"), "");
}

#[test]
fn git_works_while_a_push_waits_for_the_hubs() {
    let (cluster, alice) = start_project();
    cluster.stop();
    alice.write_file("library.txt", "new\n");
    let mut command =
        alice.build_command(&["commit", "-m", "Waiting", "--push", "--timeout", "600"]);
    let mut child = command.spawn().unwrap();
    wait_until("git has the commit", || {
        alice.try_git("log -1 --format=%s").stdout == b"Waiting\n"
    });
    assert!(child.try_wait().unwrap().is_none());
    child.kill().unwrap();
    child.wait().unwrap();
}
