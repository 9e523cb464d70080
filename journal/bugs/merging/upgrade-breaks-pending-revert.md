# A conflicted revert of 0.4.0 broke `.git` after the upgrade

**Found by** an independent tester (a model).

**How it showed.** With a conflicted `revert` or `cherry-pick` from before the upgrade, every git command failed. After `merge --abort`, git's index still had the conflict, and `weir commit` was refused.

**Causes.** 0.4.0 did not record the picked commit. For an unknown side the index got the merged file, but the store does not keep a file with markers. A conflict with the third parent of a merge failed in the same way.
0.4.0 also recorded one position with and without a pending pick, so the abort did not count as a move.

**Fix.** An unknown side gets a fixed text with markers, which `weir commit` refuses. A command that ends a pending operation always replaces the index.

**Rejected.** No stage for that side: git takes that for a deletion. Our version: `git checkout --theirs` would silently drop the change.

**Cost.** In these two cases `git checkout --theirs` cannot resolve the file.

**Tests.** The two `*_revert_of_an_earlier_release*` and `git_works_during_a_conflict_between_the_first_and_the_third_parent` in `crates/weir/tests/e2e/git_directory/conflicts.rs`.
