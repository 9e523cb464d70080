# A hook that popped one stash and left another undid part of a merge

**Found by** an independent tester (a model).

**How it showed.** `pre-commit` stashed and popped one path, then stashed another and staged its edit of that. The merge was committed without the other side's change.

**Cause.** The pop's `AUTO_MERGE` [passed for](hook-stages-edit-of-stashed-path.md) an apply of the second stash.

**Fix.** It does not if the last stash is a new `git stash push`, and the reflog's mtime is later than that of `AUTO_MERGE`.
A tester (a model) then found that a repeat within the same second passed, since git does not log an equal stash. So this refusal returns after 1.1 s.

**Open.** The wait does not help if `GIT_AUTHOR_DATE` and `GIT_COMMITTER_DATE` fix the time (`hook_that_leaves_a_second_stash_with_fixed_dates_does_not_undo_a_merge`).
Counting an old stash on top as newer than the apply was built, and changed nothing: the pop has unstaged a file, so the unlogged stash differs from the index and is not noticed at all.
The reflog then looks as after a plain `git stash; git stash pop`, which must pass.

**Cost.** That wait. A hook that applies and leaves one stash, then drops another, and formats a merged file, is refused (`hook_that_applies_one_stash_and_drops_another_may_format_a_merged_file`).
The fix stays, since the old bug lost a change. Equal mtimes, as on a file system with coarse ones, are treated as before.

**Test.** `hook_that_pops_one_stash_and_leaves_another_does_not_undo_a_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
