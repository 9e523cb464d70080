# After a power loss, a `clone` could not be repeated

**Found by** an independent tester (a model), from reading. A developer (a model) showed it by shutting down ext4 while a clone waited for paused hubs.

**How it showed.** The repeat failed with "exists and is not empty". The same run showed two more faults: `.weir/.gitignore` was empty, and after a
clone that had succeeded, the marker `.weir/incomplete` was back.

**Cause.** The content of both files, and the marker's removal, were never synced. An empty marker names no command, so none could resume.

**Fix.** All three are synced, also in `worktree add`. So is the ignore file of a cluster's or a backup's directory, which the same function writes.
A failed sync of the removal is only logged, since the tree is complete and a repeat would be refused.

**Cost.** Three more fsyncs for each new tree, and one for each other ignore file. Not measured.

**Test.** `external_tools_show_that_a_clone_syncs_its_marker_and_the_removal_of_that` in `crates/weir/tests/e2e/sync_order.rs` checks the system calls, and
failed without the fix. It cuts no power; the first case was run again by hand.
