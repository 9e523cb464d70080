# A formatter that keeps a stash blocks a merge (open)

**Found by** an independent tester (a model).

**How it shows.** During a merge, `pre-commit` runs `git stash` and `git stash apply`, and formats a file. Each commit fails and discards that edit. `--no-verify` works.

**Cause.** If a hook leaves a stash, any edit of a staged file counts as undoing it, since a failed `git stash pop` leaves the same state.

**Why it is open.** It was found too late, and no fix was tried. A fix must know which version the hook edited. [The change that caused it](stashing-hook-aborts-merge.md) stays,
since without it a failed `git stash pop` silently undoes the other side of the merge.

**Test** (expected to fail). `resolution_lands_although_a_hook_keeps_a_stash_and_formats` in `crates/weir/tests/e2e/git_directory/hooks.rs`.
