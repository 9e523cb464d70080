# A leaf's second `push` succeeded while no hub showed a sandbox's commit

**Found by** a tester (a model).

**How it showed.** A sandbox's commit built on a landing that restored hubs lacked. The leaf's first `push` failed. Later ones succeeded, and `status` counted no write.

**Cause.** The sandbox's outbox drops such a commit as unresolvable, and then reports that all is acknowledged. The leaf took that answer for all of the sandbox's commits.

**Fix.** If an outbox has dropped a commit that the hub lacks, the leaf asks the hub again about that sandbox's commits, and names those that stay absent. The answer of other outboxes still suffices, so that a slow replication fails no `push`.

**Cost.** Not timed. One local request for each outbox that the `push` has waited for.

**Test.** `the_push_of_a_confined_token_ends_if_the_hubs_have_lost_a_parent_that_it_may_not_supply` in `crates/weir/tests/e2e/identities/accounting.rs`. Its last line had asserted the wrong success.
