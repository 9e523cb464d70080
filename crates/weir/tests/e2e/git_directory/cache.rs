//! The packs that weir writes: shared, pruned and rebuilt.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::{GitUser, land_task, list_changed_paths, start_project};
use crate::support::Agent;

fn list_pack_inodes(agent: &Agent) -> Vec<u64> {
    let entries = fs::read_dir(agent.directory.join(".git/objects/pack"))
        .unwrap()
        .map(Result::unwrap);
    let packs = entries.filter(|entry| {
        entry
            .path()
            .extension()
            .is_some_and(|extension| extension == "pack")
    });
    packs.map(|entry| entry.metadata().unwrap().ino()).collect()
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
    // The second tree has a pack of its own only for its commit.
    let mut inodes = list_pack_inodes(&bob);
    assert_eq!(inodes.len(), 2);
    inodes.retain(|inode| list_pack_inodes(&alice).contains(inode));
    assert_eq!(inodes, list_pack_inodes(&alice));

    alice.run_json(&["daemon", "stop"]);
    for path in [".git/objects/pack", ".weir/git-packs"] {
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
    }
    // One of the packs is git's own.
    assert!(
        pack_counts.iter().all(|&count| count <= 17),
        "{pack_counts:?}"
    );
    assert!(
        pack_counts[10..].iter().any(|&count| count < 10),
        "{pack_counts:?}"
    );
    // A pack that is mostly in use is kept whole, with the checkout at the time of its pruning.
    let is_present =
        |id: &&String| alice.try_git(&format!("cat-file -e {id}")).exit_status != Some(1);
    assert!(blob_ids[6..12].iter().filter(is_present).count() <= 1);
    assert_eq!(
        alice.run_git("show stash@{1}:library.txt worktrees/linked/HEAD:library.txt private:library.txt HEAD:library.txt"),
        "task-1 task-3 task-4 task-19"
    );
    alice.run_git("fsck --strict");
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
