//! Renames between weir's scan and the `lstat` calls for git's index. Neither kind changes a file's ctime.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use super::{GitUser, start_project, start_task};
use crate::support::can_mount_trees;

const PAIR_COUNT: usize = 200;
const ROUND_COUNT: usize = 4;

/// Exchanges each `new/INDEX{suffix}` with `old/INDEX{suffix}` while weir commits the files in `new`.
fn check_renames_during_commits(clone_options: &[&str], suffix: &str) {
    let (cluster, alice) = start_project();
    for index in 0..ROUND_COUNT * PAIR_COUNT {
        alice.write_file(format!("old/{index}/file"), "old content\n");
    }
    alice.commit_and_push("Add the old files");
    let bob = cluster.clone_agent("bob", clone_options);
    start_task(&bob, "task");
    let exchange_pair = |index: usize| {
        let [new, old] = ["new", "old"].map(|name| format!("{name}/{index}{suffix}"));
        for (from, to) in [(&*new, "temporary"), (&old, &new), ("temporary", &old)] {
            fs::rename(bob.directory.join(from), bob.directory.join(to)).unwrap();
        }
    };
    let is_update_pending = || bob.read_file(".git/HEAD").starts_with("ref: refs/weir/");
    for round in 0..ROUND_COUNT {
        let indexes = round * PAIR_COUNT..(round + 1) * PAIR_COUNT;
        for index in indexes.clone() {
            bob.write_file(format!("new/{index}/file"), "new\n");
        }
        let has_exited = AtomicBool::new(false);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let is_running = || !has_exited.load(Ordering::Relaxed);
                while is_running() && !is_update_pending() {
                    std::thread::yield_now();
                }
                let indexes = indexes.clone().cycle().take_while(|_| is_running());
                indexes.for_each(exchange_pair);
            });
            // The commit may refuse a file that changes while it is read.
            bob.run(&["commit", "-m", "Add the new files"]);
            has_exited.store(true, Ordering::Relaxed);
        });
        let actual = bob.run_git("status --porcelain");
        // The entries of a new index have no stat data.
        bob.run_git("read-tree --empty");
        bob.run_git("read-tree HEAD");
        assert!(
            actual == bob.run_git("status --porcelain"),
            "git omits a file that was renamed during a weir command"
        );
    }
}

#[test]
fn files_of_directories_that_are_renamed_during_a_commit_are_listed() {
    check_renames_during_commits(&[], "");
}

#[test]
fn mounted_files_that_are_renamed_during_a_commit_are_listed() {
    if can_mount_trees() {
        check_renames_during_commits(&["--mount"], "/file");
    }
}
