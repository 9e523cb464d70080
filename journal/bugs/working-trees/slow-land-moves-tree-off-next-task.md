# A slow `land` moved the tree off its next task

**Found by** an independent tester (a model).

**How it showed.** While `land` waited for the hubs, other commands began a task and committed. `land` then checked out `main`, and the next `commit --push` landed unfinished work.

**Cause.** `land` does not hold the tree's lock while it waits, and checked out its landing wherever the tree was.

**Fix.** Under the lock, it compares the tree's commit and branch with those at its start. If they differ, it leaves the tree alone, with a notice.
After a conflict it compares the branch too, and fails instead of merging into the next task. A tester (a model) found that case (`slow_land_that_conflicts_merges_nothing_into_the_next_task`).

**Test.** `slow_land_leaves_the_tree_at_its_next_task` in `crates/weir/tests/e2e/retries.rs`.
