# A formatter that kept a stash blocked a merge

**Found by** an independent tester (a model).

**How it shows.** During a merge, `pre-commit` runs `git stash` and `git stash apply`, and formats a file. Each commit fails and discards that edit. `--no-verify` works.

**Cause.** If a hook leaves a stash, any edit of a staged file counts as undoing it, since a failed `git stash pop` leaves the same state.

**Fix.** git does show which version the hook edited. `git stash` deletes `AUTO_MERGE`, and a `git stash apply` that writes files sets it to them. Without that ref, the hook's index shows
the files that `--keep-index` kept. [The refusal](../git-directory/stashing-hook-aborts-merge.md) now applies only to a file whose staged version is not there.

**Cost.** One or two more runs of git after a hook that left a stash during a merge. A hook that runs `git stash --keep-index`, edits and stages a file, and never applies the stash is still refused,
since that file and its entry are the same after a plain `git stash`.

**Tests.** `resolution_lands_although_a_hook_keeps_a_stash_and_formats`, and three more hooks in `merge_stays_pending_if_a_hook_undoes_its_changes`, in `crates/weir/tests/e2e/git_directory/hooks.rs`.
