# `--timeout` began again after the wait for a daemon

**Found by** a tester (a model), in a record under load: `commit --push --timeout 4` took 6.8 s after a daemon's kill. With the daemon down for 5 s, `--timeout 6 wait ID` took 11 s in a sandbox. 0.6.0 does the same.

**Cause.** The request had the remaining time from when it was built, and was sent unchanged after the wait for a daemon, for the leaf's lock or for an upgrade.

**Fix.** Each send computes the remaining time. That copies the request once; the cost was not measured.

**Test.** `wait_for_the_daemon_counts_towards_the_timeout`.
