# `worktree remove` deleted a private commit

**Found by.** An independent tester (a model).

**How it showed.** A private branch that weir had renamed to `refs/weir/replaced/ID` was deleted with its tree, without `--force`.

**Cause.** The check looked only at `refs/heads/` and the stash.

**Fix.** It looks at every ref but a remote's, at the `HEAD` of each linked worktree, and at edits that git hides.

**Cost.** None.

**Test.** `tree_with_a_private_commit_on_any_ref_is_not_removed` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
