# A retry ran beside the killed command

**Found by** an independent tester (a model), with a history checker.

With a daemon, a command that was killed and repeated at once could end with a final error: `io` or `nothing_to_commit` for `revert` and `cherry-pick`, and `invalid_state` instead of the conflicts for `merge`.

**Cause.** The daemon goes on with the request of a killed command until that next checks its caller. Nothing kept the retry from reading the operation's record and the tree's state in the meantime.

**Fix.** The daemon holds a lock for each record while its operation runs. A request whose caller has exited by the time that it has the lock does nothing. Without a daemon, the leaf's lock does the same.

**Cost.** Identical commands of one author in one tree run one after the other. One that waits for a killed command for longer than its timeout ends with exit status 4.
A first version did so behind a live command too, and a second `land` then reported `timeout` instead of `outcome_unknown`. It now goes on beside that command.

**Test.** `retry_that_overlaps_the_first_attempt_has_its_outcome` in `crates/weir/tests/e2e/socket_api.rs`.
