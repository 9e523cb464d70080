//! The packs that weir writes: shared, pruned and rebuilt.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::{GitUser, land_task, list_changed_paths, start_project, start_task};
use crate::support::{Agent, can_mount_trees, wait_until};

pub(crate) const TREE_PACKS: &str = ".git/objects/pack";
pub(crate) const SHARED_PACKS: &str = ".weir/git-packs";

pub(crate) fn list_packs(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension() == Some("pack".as_ref()))
        .collect()
}

/// Leaves out a pack that is deleted meanwhile.
fn list_inodes(directory: &Path) -> Vec<u64> {
    let paths = list_packs(directory).into_iter();
    paths
        .filter_map(|path| Some(path.metadata().ok()?.ino()))
        .collect()
}

fn list_pack_inodes(agent: &Agent) -> Vec<u64> {
    list_inodes(&agent.directory.join(TREE_PACKS))
}

/// Makes it an hour ago that git last reused an object of a pack.
fn backdate_packs(agent: &Agent) {
    for file in list_packs(&agent.directory.join(TREE_PACKS))
        .iter()
        .flat_map(File::open)
    {
        (file.set_modified(SystemTime::now() - Duration::from_secs(3600))).unwrap();
    }
}

/// Lands new content of 300 files, with 1 MB that does not compress well.
pub(crate) fn land_many_files(agent: &Agent, round: usize) {
    start_task(agent, &format!("many-{round}"));
    for index in 0..300 {
        let ids = (0..100).map(|line| {
            weir_format::Id::compute(
                weir_format::Kind::Blob,
                format!("{round} {index} {line}").as_bytes(),
            )
            .to_string()
        });
        agent.write_file(format!("many/{index}"), String::from_iter(ids));
    }
    agent.run_json(&["commit", "-m", "Many", "--land"]);
}

/// Only a move deletes packs, after the background work for that.
fn repeat_checkout_until(agent: &Agent, description: &str, mut condition: impl FnMut() -> bool) {
    wait_until(description, || {
        condition() || {
            agent.run_json(&["checkout", "HEAD", "--force"]);
            false
        }
    });
}

fn is_present(agent: &Agent, git_id: &str) -> bool {
    agent.try_git(&format!("cat-file -e {git_id}")).exit_status != Some(1)
}

#[test]
fn trees_of_a_leaf_share_a_pack_and_deleted_packs_are_rebuilt() {
    let (cluster, alice) = start_project();
    alice.run_json(&["worktree", "add", "../bob"]);
    let bob = Agent::new(cluster.get_root().join("bob"), "bob");
    assert_eq!(
        alice.run_git("rev-parse HEAD^{tree}"),
        bob.run_git("rev-parse HEAD^{tree}")
    );
    // The second tree has a pack of its own only for its trees and its commit.
    let mut inodes = list_pack_inodes(&bob);
    assert_eq!(inodes.len(), 2);
    inodes.retain(|inode| list_pack_inodes(&alice).contains(inode));
    assert_eq!(inodes.len(), 1);
    assert_eq!(inodes, list_inodes(&alice.directory.join(SHARED_PACKS)));

    alice.run_json(&["daemon", "stop"]);
    for path in [TREE_PACKS, SHARED_PACKS] {
        fs::remove_dir_all(alice.directory.join(path)).unwrap();
    }
    bob.run_git("fsck --strict");
    alice.run_json(&["status"]);
    alice.run_git("fsck --strict");
}

#[test]
fn pruning_drops_old_checkouts_and_keeps_what_private_work_needs() {
    let (_cluster, alice) = start_project();
    let (mut blob_ids, mut pack_counts) = (Vec::new(), Vec::new());
    for round in 0..20 {
        land_task(&alice, &format!("task-{round}"), &["library.txt"]);
        blob_ids.push(alice.run_git("rev-parse HEAD:library.txt"));
        // One of the packs is git's own.
        repeat_checkout_until(&alice, "the packs are pruned", || {
            list_pack_inodes(&alice).len() <= 17
        });
        pack_counts.push(list_pack_inodes(&alice).len());
        match round {
            1 | 2 => {
                alice.write_file("source/main.txt", "stashed");
                alice.run_git("stash");
            }
            3 => drop(alice.run_git("worktree add --detach ../linked")),
            4 => drop(alice.run_git("tag --annotate -m Private private")),
            5 => drop(alice.run_git("gc --prune=now")),
            _ => {}
        }
        backdate_packs(&alice);
    }
    assert!(
        pack_counts[10..].iter().any(|&count| count < 10),
        "{pack_counts:?}"
    );
    repeat_checkout_until(&alice, "old blobs are deleted", || {
        !blob_ids[6..12].iter().any(|id| is_present(&alice, id))
    });
    assert_eq!(
        alice.run_git("show stash@{1}:library.txt worktrees/linked/HEAD:library.txt private:library.txt HEAD:library.txt"),
        "task-1 task-3 task-4 task-19"
    );
    alice.run_git("fsck --strict");
}

#[test]
fn pruning_keeps_an_unnamed_object_that_git_has_just_reused() {
    let (_cluster, alice) = start_project();
    let mut blob_ids = Vec::new();
    for round in 0..10 {
        land_task(&alice, &format!("task-{round}"), &["library.txt"]);
        blob_ids.push(alice.run_git("rev-parse HEAD:library.txt"));
        if round == 3 {
            alice.write_file("copy.log", "task-2\n");
            assert_eq!(alice.run_git("hash-object -w copy.log"), blob_ids[2]);
        }
    }
    repeat_checkout_until(&alice, "an old blob is deleted", || {
        !is_present(&alice, &blob_ids[1])
    });
    assert_eq!(alice.run_git(&format!("show {}", blob_ids[2])), "task-2");
}

#[test]
fn pruning_keeps_an_old_commit_that_git_names_after_the_marking() {
    let (_cluster, alice) = start_project();
    let read_record = || -> serde_json::Value {
        serde_json::from_str(&alice.read_file(".git/weir/record.json")).unwrap()
    };
    land_task(&alice, "first", &["library.txt"]);
    let old_id = alice.run_git("rev-parse HEAD");
    let manifest_id = alice.run_json(&["status"])["id"].clone();
    let has_old_commit = || {
        let record = read_record();
        let mut commits = record["commits"].as_array().unwrap().iter();
        commits.any(|commit| commit["manifest_id"] == manifest_id)
    };
    assert!(has_old_commit());
    // No move may follow the one that drops the commit.
    let is_dropped = (0..40).any(|round| {
        alice.write_file("library.txt", format!("{round}"));
        let branch = format!("task-{round}");
        alice.run_json(&["commit", "-m", "Task", "--branch", &branch]);
        !has_old_commit() || {
            alice.run_json(&["land"]);
            !has_old_commit()
        }
    });
    assert!(is_dropped);
    wait_until("the objects are marked", || {
        read_record()["has_unused_objects"] == false
    });
    alice.run_git(&format!("tag kept {old_id}"));
    alice.run_json(&["checkout", "HEAD", "--force"]);
    assert_eq!(alice.run_git("show kept:library.txt"), "first");
    alice.run_git("fsck --strict");
}

#[test]
fn stash_survives_rebuilds_of_the_shared_packs_in_plain_mounted_and_distant_trees() {
    let (cluster, alice) = start_project();
    let leaf = cluster.clone_agent("leaf", &[]);
    land_many_files(&alice, 0);
    start_task(&leaf, "first");
    let add_tree = |directory: PathBuf, options: &[&str]| {
        leaf.run_json(&[&["worktree", "add", directory.to_str().unwrap()], options].concat());
        Agent::new(directory, "tree")
    };
    let other_file_system = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut trees = vec![add_tree(cluster.get_root().join("plain"), &[])];
    trees.extend(
        can_mount_trees().then(|| add_tree(cluster.get_root().join("mounted"), &["--mount"])),
    );
    let shared_inodes = list_inodes(&leaf.directory.join(SHARED_PACKS));
    for inodes in trees.iter().map(list_pack_inodes) {
        assert!(shared_inodes.iter().all(|inode| inodes.contains(inode)));
    }
    trees.push(add_tree(other_file_system.path().join("tree"), &[]));
    check_stash_survives_rebuilds(&alice, &leaf, &trees);
}

/// `alice` lands until `leaf` has rebuilt its packs. Its `trees` have the result of [`land_many_files`], and a `library.txt`.
pub(crate) fn check_stash_survives_rebuilds(alice: &Agent, leaf: &Agent, trees: &[Agent]) {
    let shared_directory = leaf.directory.join(SHARED_PACKS);
    for tree in trees {
        tree.write_file("library.txt", "stashed");
        tree.run_git("stash");
        backdate_packs(tree);
    }
    let mut blob_ids = Vec::new();
    for round in 1..6 {
        // The leaf packs the landing although none of its trees has checked it out.
        let old_paths = list_packs(&shared_directory);
        land_many_files(alice, round);
        wait_until("the leaf has a new pack", || {
            list_packs(&shared_directory)
                .iter()
                .any(|path| !old_paths.contains(path))
        });
        for (index, tree) in trees.iter().enumerate() {
            start_task(tree, &format!("task-{round}-{index}"));
            tree.run_git("fsck --strict");
        }
        blob_ids.push(trees[0].run_git("rev-parse HEAD:many/0"));
    }
    for tree in trees {
        let first_id = &blob_ids[0];
        // A tree without links prunes only when it has many packs.
        for round in 0..16 {
            tree.write_file("counter.txt", round.to_string());
            tree.run_json(&["commit", "-m", "Count"]);
        }
        repeat_checkout_until(tree, "an old blob is deleted", || {
            !is_present(tree, first_id)
        });
        tree.run_git("fsck --strict");
        assert_eq!(tree.run_git("show stash:many/0").len(), 6400);
        tree.run_git("stash pop");
        assert_eq!(tree.run_git("status --short"), "M library.txt");
    }
}

#[test]
fn unsynced_pack_that_a_power_loss_has_damaged_is_rebuilt() {
    let (_cluster, alice) = start_project();
    alice.run_git("status");
    alice.run_json(&["daemon", "stop"]);
    for path in list_packs(&alice.directory.join(TREE_PACKS)) {
        let metadata = path.metadata().unwrap();
        assert!(metadata.permissions().readonly(), "{path:?} is not synced");
        fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
        fs::write(path, vec![0; metadata.len() as usize]).unwrap();
    }
    alice.run_json(&["status"]);
    alice.run_git("fsck --strict");
    assert_eq!(alice.run_git("show HEAD:library.txt"), "old");
}

#[test]
fn private_branches_survive_a_power_loss_that_damages_the_newest_pack() {
    let (cluster, alice) = start_project();
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    let mut old_paths = Vec::new();
    for name in ["first", "second", "third"] {
        land_task(&alice, name, &["library.txt"]);
        old_paths = list_packs(&bob.directory.join(TREE_PACKS));
        start_task(&bob, &format!("after-{name}"));
        bob.run_git(&format!("switch -c private-{name}"));
        bob.write_file("private.txt", name);
        bob.run_git("add private.txt");
        bob.run_git("commit -m Private");
        if name != "third" {
            bob.run_git("switch -");
        }
    }
    let expected_log = bob.run_git("log --all --format=%H:%P:%T");
    for path in list_packs(&bob.directory.join(TREE_PACKS)) {
        if !old_paths.contains(&path) {
            fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
            fs::write(path, "").unwrap();
        }
    }
    assert_eq!(list_changed_paths(&bob), ["private.txt"]);
    bob.run_git("fsck --strict");
    assert_eq!(bob.run_git("log --all --format=%H:%P:%T"), expected_log);
    assert_eq!(bob.run_git("log -1 --format=%s"), "Private");
    for name in ["first", "second", "third"] {
        bob.run_git(&format!("switch private-{name}"));
        bob.run_json(&["commit", "-m", "Shared"]);
        assert_eq!(bob.run_git("show HEAD:library.txt"), name);
        assert_eq!(bob.run_git("diff --name-only main"), "private.txt");
    }
}

#[test]
fn staged_files_of_a_pending_merge_are_restored_with_a_lost_pack() {
    let (cluster, alice) = start_project();
    alice.write_file("lines.txt", "1\n2\n3\n4\n5\n");
    alice.commit_and_push("Lines");
    let bob = cluster.clone_agent("bob", &["--no-daemon"]);
    for (agent, branch, lines) in [
        (&alice, "a", "a\n2\n3\n4\n5\n"),
        (&bob, "b", "1\n2\n3\n4\nb\n"),
    ] {
        start_task(agent, branch);
        agent.write_file("lines.txt", lines);
        agent.write_file("library.txt", branch);
        agent.commit_and_push(branch);
    }
    bob.run_json(&["pull"]);
    assert_eq!(bob.try_json(&["merge", "a"]).exit_status, Some(3));
    delete_packs(&bob);
    bob.run_json(&["status"]);
    bob.run_git("fsck --strict");
    assert_eq!(bob.run_git("show :lines.txt :3:library.txt"), "a 2 3 4 b a");
}

fn delete_packs(agent: &Agent) {
    fs::remove_dir_all(agent.directory.join(".git/objects/pack")).unwrap();
}

/// Gives the agent's `.git` the record of release 0.4.0.
pub(super) fn remove_record_version(agent: &Agent) {
    let path = ".git/weir/record.json";
    let mut record: serde_json::Map<_, _> = serde_json::from_str(&agent.read_file(path)).unwrap();
    record.remove("version");
    agent.write_file(path, serde_json::to_vec(&record).unwrap());
}

fn check_git_is_followed_before_rebuild(require_rebuild: fn(&Agent)) {
    let (cluster, alice) = start_project();
    alice.write_file("landed.txt", "landed\n");
    alice.commit_and_push("Landed");
    for command in [&["status"][..], &["pull"], &["daemon", "start"]] {
        let prepare_agent = |name: &str, change_git: fn(&Agent)| {
            let agent = cluster.clone_agent(&format!("{name}-{}", command[0]), &["--no-daemon"]);
            change_git(&agent);
            require_rebuild(&agent);
            agent.run_json(command);
            agent
        };
        let switched = prepare_agent("switched", |agent| {
            agent.run_git("switch -c fix HEAD~1");
        });
        assert_eq!(switched.run_json(&["status"])["branch"], "fix");
        let sparse = prepare_agent("sparse", |agent| {
            agent.run_git("sparse-checkout set docs");
            agent.run_git("update-index --assume-unchanged library.txt");
            agent.write_file("library.txt", "hidden\n");
        });
        for agent in [switched, sparse] {
            assert_eq!(agent.run_git("status --short"), "");
            assert_eq!(list_changed_paths(&agent), [""; 0]);
        }
        let conflicted = prepare_agent("conflicted", |agent| {
            agent.write_file("library.txt", "stashed\n");
            agent.run_git("stash");
            agent.write_file("library.txt", "staged\n");
            agent.run_git("add library.txt");
            assert_eq!(agent.try_git("stash pop").exit_status, Some(1));
        });
        conflicted.run_git("status");
        let outcome = conflicted.try_json(&["commit", "-m", "Markers"]);
        assert_eq!(outcome.exit_status, Some(3));
    }
}

#[test]
fn git_is_followed_before_the_directory_of_an_earlier_release_is_rebuilt() {
    check_git_is_followed_before_rebuild(remove_record_version);
}

#[test]
fn git_is_followed_before_deleted_packs_are_rebuilt() {
    check_git_is_followed_before_rebuild(delete_packs);
}

#[test]
fn soft_reset_to_a_newer_commit_is_refused_with_deleted_packs() {
    let (_cluster, alice) = start_project();
    alice.write_file("landed.txt", "landed\n");
    alice.commit_and_push("Landed");
    alice.run_git("switch -c fix HEAD~1");
    alice.run_git("reset --soft main");
    alice.run_json(&["daemon", "stop"]);
    delete_packs(&alice);
    let outcome = alice.try_json(&["commit", "-m", "Squashed"]);
    outcome.expect_error(1, "invalid_state");
    alice.run_json(&["checkout", "HEAD", "--force"]);
    assert_eq!(alice.run_git("status --short"), "");
}

#[test]
fn blobs_of_a_jump_are_packed_as_deltas_that_git_reads() {
    const FILE_COUNT: usize = 3000;
    let (cluster, alice) = start_project();
    let land_files = |name: &str, line_count: usize| {
        start_task(&alice, name);
        for index in 0..FILE_COUNT {
            let lines = (0..line_count).map(|line| format!("line {line:020} of file {index}\n"));
            alice.write_file(format!("many/{index}"), String::from_iter(lines));
        }
        alice.run_json(&["commit", "-m", name, "--land"]);
    };
    land_files("create", 100);
    let bob = cluster.clone_agent("bob", &["--branch", "main", "--depth", "1"]);
    // The deltas are more than a hub sends with their manifest.
    land_files("append", 120);
    bob.run_json(&["pull"]);
    wait_until("a shared pack has deltas", || {
        let packs = list_packs(&bob.directory.join(SHARED_PACKS));
        packs.iter().any(|path| {
            let outcome = bob.try_git(&format!("verify-pack --stat-only {}", path.display()));
            outcome.get_text().contains("chain length = 1")
        })
    });
    bob.run_json(&["checkout", "main"]);
    bob.run_git("fsck --strict");
    fs::remove_dir_all(bob.directory.join("many")).unwrap();
    bob.run_git("restore many");
    for path in (0..FILE_COUNT).map(|index| format!("many/{index}")) {
        assert_eq!(bob.read_file(&path), alice.read_file(&path));
    }
}
