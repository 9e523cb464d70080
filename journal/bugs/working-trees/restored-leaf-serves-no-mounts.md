# A restored leaf served no content to its sandboxes

**Found by** the history checker, when it rolled back a leaf whose added trees all had tokens.

**How it showed.** Each read of an unedited file failed with `EIO` after 60 s, although the daemon ran and commands worked.

**Cause.** A daemon started its content service only if the last one's socket existed, or when a command opened one of the leaf's own mounted trees. `tar` and most backup tools leave sockets out, and a sandbox's tree is opened elsewhere.

**Fix.** The service also leaves a regular file, `.weir/has-mounts`.

**Rejected.** Starting the service when a sandbox is mounted: a read in any other restored mount would still start a daemon that does not serve it. Always starting it: that costs each plain leaf a tmpfs and two threads.

**Test.** `a_sandbox_reads_its_files_in_a_leaf_that_was_restored_without_its_sockets` in `crates/weir/tests/e2e/identities.rs`.
