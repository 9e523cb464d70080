# A hook that staged its edit of a stashed path undid part of a merge

**Found by** an independent tester (a model). [Two earlier fixes](hook-stash-of-paths-undoes-merge.md) had missed it.

**How it showed.** `pre-commit` ran `git stash -- b.txt`, appended to that file and staged it. The merge was committed without the other side's change.

**Cause.** A staged file was taken as evidence that the stash was only a backup. The index and the files are the same in both cases.

**Fix.** The stash's reflog tells them apart: `git stash push` logs `WIP on` or `On`, and `git stash store` the caller's message. git does not log a stash that equals the last one, so an entry of the
last two seconds counts as the hook's too. The `AUTO_MERGE` of an earlier `git merge` is removed while the hook runs, so that it does not pass for the hook's `git stash apply`.
Comparing its content instead refused an apply of the same tree, as a tester (a model) found.

**Cost.** A hook that stashes some paths, never applies that stash, and formats another file of the merge is refused.

**Test.** `hook_that_stages_its_edit_of_a_stashed_path_does_not_undo_a_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
