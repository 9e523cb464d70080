# `git merge --no-ff TASK` on `main` could not be committed

**Found by** an independent tester (a model).

**How it showed.** `weir commit --push` said "nothing to commit", and `weir push` landed nothing.

**Cause.** weir drops a parent that is an ancestor of another, which left the tree on `main` at the task's commit.

**Fix.** On `main` the first parent stays, so the next commit is a merge.

**Open.** After a fast-forward, `weir commit` still finds nothing, and `weir push` succeeds and lands nothing. `weir land` lands the task, and so does the push of a further commit.
git's `HEAD` is then the same as after `git reset --hard TASK`, and has no first parent on `main` to keep. A fix would read the reflog, and queue a landing that a later reset cancels. It was not tried.
`push_lands_a_task_to_which_git_has_fast_forwarded_main` in `known_issues/git.rs` is expected to fail.

**Test.** `merge_of_a_task_into_main_without_fast_forward_is_committed` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
