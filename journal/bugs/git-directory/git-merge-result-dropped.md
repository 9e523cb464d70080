# `restore` dropped the other side of git's merge

**Found by.** An independent tester (a model).

**How it showed.** During `git merge --no-commit`, `weir restore PATH` returned to our side, and the landing undid the other side's change. `weir
merge --abort` changed no file.

**Cause.** The pending merge was recorded as one that had changed no path.

**Fix.** It is recorded as one whose result is unknown. `restore` works where the parents agree or with a named file and `--from`. Otherwise it, the
abort and a change of branch are refused, and name git's commands.

**Rejected.** Repeating the merge in weir: git's result depends on its options and on private commits. Storing git's result: private content must not
be replicated.

**Cost.** Those commands fail during such a merge.

**Test.** `merge_in_git_keeps_the_other_side_through_restore_and_abort` in `crates/weir/tests/e2e/git_directory/index.rs`.
