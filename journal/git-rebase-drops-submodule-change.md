# A commit dropped a submodule change that git had staged

**Found by** an independent tester (a model).

**How it showed.** After `git rebase main` of a task that upgraded a submodule, the task landed without the upgrade.

**Cause.** weir skipped submodules in git's index, and the commit inherited its new parent's list.

**Fix.** The commit takes the index's changes of submodules, and a checkout keeps them, as it does edits (`weir-gitdir/src/submodules.rs`). One that a reset to a newer commit only left
behind is ignored, and one that both sides changed needs `--allow`. An addition or removal counts only with a change of `.gitmodules`, since `git add --all` stages those by itself for
a nested repository and for a submodule without a directory.

**Cost.** `weir status` and `weir diff` do not show such a change.

**Test.** `crates/weir/tests/e2e/git_directory/submodules.rs`.
