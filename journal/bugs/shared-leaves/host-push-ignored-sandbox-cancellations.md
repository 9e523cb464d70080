# The host's `push` ordered no cancellation of a sandbox

**Found by** a model, by reading.

**How it showed.** A sandbox closed a fork of `main` without `--push`. The host's `push` and `worktree remove` succeeded, though the leader had no cancellation, so a delayed landing could still take the fork. The removal deleted the pending one.

**Cause.** A pending cancellation is in the sandbox's own state, which only its `push` read.

**Fix.** Both commands request them under the sandbox's token, and fail if they cannot. After an error the cancellation stays pending, so the sandbox's own `push` reports it too. `remove --force` drops it.

**Cost.** The host's `push` reads two small files for each sandbox, without its server. Not timed.

**Test.** `the_push_of_a_leaf_and_the_removal_of_a_tree_cancel_the_forks_that_a_sandbox_has_closed` in `crates/weir/tests/e2e/identities/accounting.rs`.
