# After a rename and a power loss, emptied files were committed

**Found by** an independent tester (a model).

**How it showed.** A checkout wrote a directory, the agent renamed it, and the power failed. The next commit landed its files with 0 bytes.

**Cause.** A scan journaled the old paths as deleted, and the flush skipped them. Nothing synced or examined the new paths.

**Fix.** Before a scan journals the absence of an unsynced file, it syncs the changed files that are old enough to be that file. A flush that finds an absence which no scan has seen syncs the file system,
and so does a scan of only some paths.

**Rejected on paper.** Syncing the file system in every scan that finds such an absence: a `status` would wait for a build's output. Suspecting every absence after a reboot: the flush forgets a file
10 to 20 s before the kernel writes it.

**Cost.** Those fsyncs, under the tree's lock, after a file that weir wrote or committed in the last 20 s is deleted or renamed. Not measured.

**Open** if the power fails before the next scan. If weir had created the file, its old path is `possibly_damaged`. If it had overwritten it, nothing is: the journal does not hold the inode, and no scan saw the new path.
`a_lost_write_of_a_file_whose_rename_no_scan_has_seen_is_not_committed` is expected to fail.

**Tests.** `a_renamed_file_is_synced_before_its_absence_is_journaled` and `a_flush_syncs_a_renamed_file_that_no_scan_has_seen` in `crates/weir-worktree/src/tests/ambiguous_edits.rs`.
