# A hook that popped one stash and left another undid part of a merge

**Found by** an independent tester (a model).

**How it showed.** `pre-commit` stashed and popped one path, then stashed another and staged its edit of that. The merge was committed without the other side's change.

**Cause.** The pop's `AUTO_MERGE` [passed for](hook-stages-edit-of-stashed-path.md) an apply of the second stash.

**Fix.** It does not if the last stash is a new `git stash push`, and the reflog's mtime is later than that of `AUTO_MERGE`.
A tester (a model) then found that a repeat within the same second passed, since git does not log an equal stash. So this refusal returns after 1.1 s.

**Cost.** That wait, which does not help if `GIT_COMMITTER_DATE` fixes the time. A hook that applies and leaves one stash, then pushes and pops another, and formats a merged file, is refused. Equal mtimes, as on a file system with coarse ones, are treated as before.

**Test.** `hook_that_pops_one_stash_and_leaves_another_does_not_undo_a_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
