# One unreadable pid file failed `cluster wait` and `cluster status`

**Found by** a tester (a model).

**How it showed.** With a local hub's pid file on a failed disk, `cluster wait` exited with the non-retryable `io`, and reported no hub.

**Cause.** The report of a hub looked for its process before it asked the hub, and passed that error on.

**Fix.** Such a hub has no process id in the report. Its state is its answer, or `unreachable`. Commands that start or stop a hub still fail, since they need the lock.

**Test.** `cluster_wait_asks_a_hub_whose_pid_file_is_unreadable` in `crates/weir/tests/e2e/disk_space.rs`.
