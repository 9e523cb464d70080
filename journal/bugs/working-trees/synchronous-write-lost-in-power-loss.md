# A power loss dropped writes that `O_SYNC` or `msync` had confirmed

**Found by** two testers (models).

**How it showed.** After the power loss an edited file had its committed content, a new file was absent, and `status` was clean.

**Cause.** By passthrough the kernel synced only the backing file. The server got no `FUSE_FSYNC`, so the log's record of the edit was not durable, and the next server deleted the file as unused.

**Fix.** [No file is passed through any more](../../design/exact-mounted-files.md). The kernel now sends `FUSE_FSYNC` for both. It sends none after an asynchronous direct write, so the server syncs a write that has both `O_DIRECT` and `O_DSYNC` itself. No test covers that last case.

**Test.** `random_system_calls_give_the_results_of_a_plain_directory` in `crates/weir-worktree/src/tests/mounted/differential.rs`, which drops the unsynced part of the log after such writes.
