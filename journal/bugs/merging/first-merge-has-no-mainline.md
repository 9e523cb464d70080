# A merge that started a branch had no mainline

**Found by** an independent tester (a model).

**How it showed.** After `checkout main --new-branch task` and `merge ID`, `revert HEAD` and `checkout HEAD~1` were refused, and git's `HEAD~1` was the parent with the lower id.

**Cause.** A merge's mainline is its parents on its own branch, and this one has none.

**Fix.** Such a merge has the checked-out commit as its first parent, and the extension `mainline`. Preferring a parent on `main` when reading was rejected: it changes the git ids
of stored merges, and is wrong for a branch that starts at a task and merges `main`. Stored merges do not record the side, and stay as they are.

**Cost.** Two agents who start one branch with the same merge, from opposite sides, get different ids.

**Test:** `handoff::a_merge_that_starts_a_branch_has_the_checked_out_commit_as_its_mainline`.
