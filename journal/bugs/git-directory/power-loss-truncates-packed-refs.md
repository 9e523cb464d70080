# A power loss truncated `packed-refs`

**Found by** an independent tester (a model), once in about 320 random power losses.

**How it showed.** git failed in the tree, and no weir command repaired that. weir's own commands worked.

**Cause.** The placeholder is overwritten in place, since blocked readers have its inode, and ext4 can keep the new data with the old length. That was taken for real content. The index is written in the same way.

**Fix.** A file of exactly the placeholder's length counts as a placeholder if no whole file could have that length: a `packed-refs` with a header, or an index with an entry.

**Cost.** None. An index without entries is not recognized, since a whole one can have that length.

**Test.** `files_that_a_power_loss_left_with_the_length_of_their_placeholder_are_repaired` in `crates/weir/tests/e2e/git_directory/reads.rs`.
