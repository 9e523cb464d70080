//! The packs that weir writes: shared, pruned and rebuilt.

use std::fs;
use std::os::unix::fs::MetadataExt;

use super::{GitUser, land_task, start_project};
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
        alice.run_git("rev-parse HEAD"),
        bob.run_git("rev-parse HEAD")
    );
    assert_eq!(list_pack_inodes(&alice), list_pack_inodes(&bob));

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
