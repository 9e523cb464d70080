# The commits of removed sandboxes never returned to restored hubs

**Found by** a tester (a model).

**How it showed.** After a restore, the leaf held a finished task's commit, and its `push` exited with 0. The next reclone could drop the last copy.

**Cause.** Removing an identity ended its audit, and nothing else knew its writes.

**Fix.** The leaf's `push` asks its hub about them, and names those that it lacks. `push --token-file` sends them. A scoped leaf's reclone copies them, with the history that the hubs lack. See [the design](../../design/sandbox-accounting.md).

**Test.** `the_lost_commits_of_a_removed_tree_are_named_kept_by_reclones_and_sent_under_a_given_token` in `crates/weir/tests/e2e/identities/accounting.rs`.
