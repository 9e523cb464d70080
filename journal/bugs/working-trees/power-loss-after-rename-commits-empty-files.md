# After a rename and a power loss, emptied files were committed

**Found by** an independent tester (a model).

**How it showed.** A checkout wrote a directory, the agent renamed it, and the power failed. The next commit landed its files with 0 bytes.

**Cause.** A scan journaled the old paths as deleted, and the flush skipped them. Nothing synced or examined the new paths.

**First fix.** Before a scan journals the absence of an unsynced file, it syncs the changed files that are old enough to be that file. A scan of only some paths journals no absence.

**Tried and undone.** Syncing the file system in such a scan, and in a flush that found an absence which no scan had seen. A tester (a model) showed that `diff -- PATH`, and `daemon stop` after `git switch`, then called `syncfs`.

**Rejected on paper.** Syncing the file system in every scan that finds such an absence: a `status` would wait for a build's output. Suspecting every absence after a reboot: the flush forgets a file
10 to 20 s before the kernel writes it.

**Cost.** Those fsyncs, under the tree's lock, after a file that weir wrote or committed in the last 20 s is deleted or renamed. Not measured.

**That left it open** if the old path is filled again or the file is touched, as that tester found: syncing after every edit of a recent file was rejected on paper. It is also open if the flush or the power loss comes before the next scan. In the last case, if weir had created the file, its old path is `possibly_damaged`. If it had overwritten it, nothing is: the journal does not hold the inode, and no scan saw the new path.

**Fix.** [Distrust by event](../../design/lost-pages.md) replaced the first fix.

**Tests.** `crates/weir-worktree/src/tests/renames.rs`.
