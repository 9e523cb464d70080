# A command that waited for another failed for good

**Found by** the history checker, once, on a machine with a load average of about 200.

**How it showed.** A `token` command waited for the cluster's directory, which another command had locked. At its timeout it ended with `io` and exit status 1.

**Cause.** The timeout of the lock was reported as an I/O error.

**Fix.** It is `timeout`, with exit status 4, for the directories of clusters and backups. The data directory of a running hub is still a final error.

**Test.** `command_that_times_out_behind_another_is_retryable`, in crates/weir/tests/e2e/administration.rs. It failed without the fix.
