# After a restore, a confined token's `push` timed out for good

**Found by** a tester (a model).

**How it showed.** A task started from a landing that was newer than the backup. Every `push` and `worktree remove` exited with 4.

**Cause.** The hub discards a parent that the token could not have pushed, and reports it as missing. The leaf held it, and so took the report for an early one.

**Fix.** A manifest that the outbox's token may not push counts as absent, so the push fails once with `history_missing`.

**Test.** `the_push_of_a_confined_token_ends_if_the_hubs_have_lost_a_parent_that_it_may_not_supply` in `crates/weir/tests/e2e/identities/accounting.rs`.
