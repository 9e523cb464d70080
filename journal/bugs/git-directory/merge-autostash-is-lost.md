# The autostash of a git merge was lost

**Found by** an independent tester (a model).

**How it showed.** `weir commit` ended a conflicted `git merge --autostash`. The stashed edit was then in no file and no stash, and `worktree remove` deleted it.

**Cause.** weir did not know `MERGE_AUTOSTASH`.

**Fix.** Such a merge is an unfinished command, as a stopped rebase is, since only git can apply the stash. `worktree remove` takes the autostash of a merge or a rebase for a private commit.

**Cost.** `git commit` must precede `weir commit` there.

**Test.** `merge_with_an_autostash_is_left_for_git_to_finish` in `crates/weir/tests/e2e/git_directory/settings.rs`.
