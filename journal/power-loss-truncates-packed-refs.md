# A power loss can truncate `packed-refs` (open)

**Found by** an independent tester (a model), once in about 320 random power losses.

**How it shows.** git fails in the tree, and no weir command repairs that. weir's own commands work.

**Cause,** from reading. The placeholder is overwritten in place, and ext4 can keep the new data with the old size. That is taken for real content.

**Open.** No fix was tried, for lack of time. A `packed-refs` without a final line feed could count as a placeholder.

**Test.** `packed_refs_that_a_power_loss_truncated_are_repaired` in `crates/weir/tests/e2e/known_issues/git.rs` is expected to fail.
