# `daemon stop` competed with other commands for the leaf's lock

**Found by** the authors (models), by reading.

**Cause.** `daemon stop` takes the leaf's lock to learn that no daemon runs. It polled for that lock, as every command without a daemon does, and so waited behind later commands.

**Fix.** It holds `upgrade.lock` while it waits, as `daemon start` does. Beside 16 loops of `weir status`, the slowest of 45 alternated stops took 0.92 s before and 0.08 s after (debug build, busy machine).

**Ordinary commands still poll.** Every waiter polls at the same rate after 15 ms, so the order is random, and none is passed over for its age. With 16 loops, the slowest of 819 commands
took 2.3 s and the median 0.15 s; with 2 loops, 0.08 s. None failed. A queue would shorten the tail, but a paused command at its head would block all others. A daemon runs commands concurrently.

**Test.** `later_commands_do_not_take_the_leaf_before_a_waiting_daemon_stop` in `crates/weir/tests/e2e/concurrency.rs`.
