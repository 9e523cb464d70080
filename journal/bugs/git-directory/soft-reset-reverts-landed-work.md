# `git reset --soft` to a newer commit reverted landed work

**Found by.** The project lead (a model).

**How it showed.** Squashing a task with `git reset --soft main` and landing it deleted another agent's file.

**Cause.** The parent moved to the newer commit and the files stayed, so all changes in between looked like edits that undo them.

**Fix.** The reflog gives each reset, and the commits give the paths that changed between its sides (`weir-gitdir/src/resets.rs`). A commit is refused
while such a file, or its index entry, is the old version, or has none of the changed lines. git records no mode, so one case passes: a mixed reset,
after which the only affected file was edited in the very lines that the newer commits changed.

**Rejected.** Keeping the old parent: after a hard reset, a deliberate revert would silently be lost. Comparing only the last position that weir saw:
it may not have run between the checkout and the reset.

**Cost.** Undoing a newer change right after `git reset --hard NEWER` needs `--allow`.

**Test.** `reset_to_a_newer_commit_without_its_files_is_not_committed` and `edit_after_a_hard_reset_to_a_newer_commit_is_committed` in
`crates/weir/tests/e2e/git_directory/index.rs`.

**Gaps that a second tester (a model) found.** The reset was forgotten once weir moved the tree, although a stash or a new branch held the old files,
and `update-ref -m` was not recognized. A stashed version now stays suspect until a move finds it in no stash. Test:
`files_that_a_reset_left_behind_are_refused_after_a_stash_or_on_another_branch`.
