# A repeated `commit --push` of a merge asked for a message

**Found by** an independent tester (a model).

**How it showed.** On a new branch, `weir commit --push` concluded a conflicted merge and timed out. For half of all pairs of ids, the same command then ended with "a commit needs a message".

**Cause.** A repeat is recognized by its default message, which names the parents in order. The pending merge has them sorted, and its commit has the mainline first.

**Fix.** The message always sorts them. It has no cost.

**Test.** `commit_of_a_merge_with_reordered_parents_is_repeated` in `crates/weir/tests/e2e/retries.rs`.
