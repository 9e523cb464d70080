# A stopping daemon ended its running commands if it read one more request

**Found by** a developer (a model), in a run of the rolling-upgrade test under load: `checkout` failed with "the daemon exited while it was running the command".

**Cause.** Before each request the daemon checks that its socket still exists, and otherwise exits at once, since a copy was restored over the leaf. A stopping daemon deletes the socket itself, so any request that it read afterwards ended the process, without the wait for running commands. Nothing is lost: the exit is as safe as a kill, and the error is retryable.

**Fix.** The check ignores the daemon's own deletion.

**Left.** 0.6.0 has the bug, so it can show once on each leaf, when that daemon is replaced. The new daemon no longer needs a reply to its stop request. The upgrade test's agents repeat a command after this error, at most once for each leaf, and only if the log of the 0.6.0 daemon shows that exit. This relaxes a check.

**Test.** `request_that_a_stopping_daemon_reads_does_not_end_the_running_ones`.
