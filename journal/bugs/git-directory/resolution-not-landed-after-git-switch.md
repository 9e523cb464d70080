# The resolution of a `land` did not land after `git switch` and back

**Found by** an independent tester (a model).

**How it showed.** After a conflicted `weir land`: `git commit`, `git switch main`, any weir command, `git switch task`. `weir commit --push` then succeeded, landed nothing and gave no notice.

**Cause.** Following git away from the merge cleared the tree's `landing_branch`, and following it back restored only the parents.

**Fix.** If the source's branch still has the private merge, `.weir/suspended-lands` keeps the target until git returns to those commits.

**Rejected.** Matching only the parents: after an abort, a plain `git merge main` would land.

**Cost.** One small file. A resolution that is amended between the return and the next weir command counts as a new merge, which needs `weir land`.

**Tests.** `resolution_of_a_land_still_lands_after_git_has_left_its_branch_and_returned` and `new_git_merge_with_the_parents_of_a_discarded_resolution_does_not_land` in `crates/weir/tests/e2e/git_directory/conflicts.rs`.
