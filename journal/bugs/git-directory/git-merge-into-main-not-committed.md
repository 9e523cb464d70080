# `git merge --no-ff TASK` on `main` could not be committed

**Found by** an independent tester (a model).

**How it showed.** `weir commit --push` said "nothing to commit", and `weir push` landed nothing.

**Cause.** weir drops a parent that is an ancestor of another, which left the tree on `main` at the task's commit.

**Fix.** On `main` the first parent stays, so the next commit is a merge.

A fast-forward was [a bug of its own](git-fast-forward-not-landed.md).

**Test.** `merge_of_a_task_into_main_without_fast_forward_is_committed` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
