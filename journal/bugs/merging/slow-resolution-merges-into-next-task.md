# A slow `commit --push` of a resolution merged into the next task

**Found by** an independent tester (a model).

**How it showed.** While the commit that resolved a `land`'s conflicts waited for the hubs, the tree began another branch. The landing conflicted again and merged the tip there, so that task's `commit --push` landed unfinished work.

**Cause.** [The check of the tree's branch](../working-trees/slow-land-moves-tree-off-next-task.md) was optional, and only `land` asked for it.

**Fix.** Both callers pass the branch that the tree had before the wait. If it has changed, the command fails and says how to land the commit.

**Cost.** None.

**Test.** `slow_push_of_a_resolution_that_conflicts_merges_nothing_into_the_next_task` in `crates/weir/tests/e2e/retries.rs`.
