# git failed after a scoped checkout of some git branches

**Found by** an independent tester (a model).

**How it showed.** Every update of `.git` failed with `manifest ID is not visible`.

**Cause.** A manifest that only stands for a ref is compared with its parent. A scoped leaf lacks that parent unless it is a baseline, and this error was not converted to missing history.

**Fix.** It is converted, so the history ends at that manifest.

**Cost.** On such a leaf, git's `HEAD` is that manifest, not the original commit.

**Test.** `git_reads_a_branch_whose_commit_a_scoped_leaf_lacks` in `crates/weir/tests/e2e/git_directory/other_repositories.rs`.
