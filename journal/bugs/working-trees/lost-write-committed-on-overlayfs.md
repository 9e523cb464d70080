# On overlayfs, a lost write could be committed as an edit

**Found by.** The authors' own journal and manual (models).

**How it showed.** If the volume was detached without a reboot, a damaged file with a later ctime counted as an edit.

**Cause.** Where sysfs does not identify the superblock, the state of the page cache is unknown, and that was treated as intact.

**Fix.** It is treated as possibly lost, so such a file needs confirmation. To keep that from happening after every container restart, a command on
such a file system syncs its files before it returns.

**Rejected.** Confirmation alone: agents often end right after a commit, and their next deletion would be refused.

**Cost.** With a daemon, each checkout and commit on overlayfs, Btrfs, ZFS or a network file system now waits for a sync, as it does without one. Not
measured here; working-tree-durability.md has 78 ms for 1,000 files.

**Test.** `edits_that_look_like_lost_writes_need_confirmation_only_if_the_cache_may_be_lost` in `crates/weir-worktree/src/tests/lost_writes.rs`, which
expected no confirmation in this case, and `deletion_after_a_killed_daemon_needs_no_confirmation_on_overlayfs` in
`crates/weir/tests/e2e/disk_space.rs`.
