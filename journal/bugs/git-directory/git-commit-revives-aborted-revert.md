# A revert that git had aborted stayed pending

**Found by** an independent tester (a model).

**How it showed.** After a conflicting `weir revert`, `git merge --abort` and an unrelated `git commit`, `weir restore` applied the revert, and the landing deleted landed work.

**Cause.** Any private commit counted as the conclusion of the revert.

**Fix.** It does only if the first move of `HEAD` in the reflog is `commit (merge)` (`weir-gitdir/src/reflog.rs`). With reflogs turned off, any commit still counts.

**Test.** `revert_that_git_aborted_stays_aborted_after_a_git_commit` in `crates/weir/tests/e2e/git_directory/conflicts.rs`.
