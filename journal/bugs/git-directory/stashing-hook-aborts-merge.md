# A hook that stashed aborted the pending merge

**Found by** an independent tester (a model).

**How it showed.** With `git stash --keep-index` in `pre-commit`, `weir commit --push` after a conflicted `land` succeeded with one parent, and landed nothing.

**Cause.** The stash deletes `MERGE_HEAD`, which weir takes for an abort.

**Fix.** After the hook, also a failed one, `MERGE_HEAD` is written again if no staged change has been undone. If one has, or a weir command in the hook has dropped the landing, the commit fails.

**Rejected.** Always writing it again: after `git reset --hard`, the merge would undo the other side. The first fix required unchanged files, and a tester (a model) showed that a hook that also formats then lost the merge.

**Cost.** `commit --dry-run --json` gains `landing_branch`.

**Tests.** `resolution_lands_although_a_hook_stashes` and `commit_fails_if_a_hook_aborts_the_merge` in `crates/weir/tests/e2e/git_directory/hooks.rs`.

**Two faults of that fix,** found by a tester (a model). If the hook's `stash pop` failed, its edit of the task's version passed for the resolution, and undid the other side. And after a refusal
the merge stayed aborted, so a repeat landed nothing. If the hook leaves a stash, any edit of a staged file now counts as undoing it. Undone files and `MERGE_HEAD` are put back before the commit
fails, which discards the hook's edits of those files (`merge_stays_pending_if_a_hook_undoes_its_changes`).
