# A merge that git aborted and repeated took a submodule change

**Found by** the authors (models), by reading [an earlier fix](git-merge-lands-rejected-submodule-upgrade.md).

**How it showed.** After `weir merge`, `git merge --abort` and `git merge --no-commit --strategy=ours`, a commit took the upgrade that git had left out.

**Cause.** The parents were those of weir's merge, and git logs no `merge` entry for an uncommitted one. So the merge still counted as weir's.

**Fix.** It is git's if `MERGE_MODE` exists, which weir never writes. `git commit` deletes that file. The merge is then git's if the reflog has a reset before that commit.

**Rejected on paper.** Using the reset alone: a hook's `git stash` logs one too, and weir's merge continues after that.

**Cost.** From reading, if a hook has reset the tree and restored `MERGE_HEAD`, and `git commit` then concludes weir's merge of a submodule change, `weir commit` asks for a decision about that submodule.

**Test.** `upgrade_that_git_leaves_out_after_aborting_a_weir_merge_is_not_committed` in `crates/weir/tests/e2e/git_directory/submodules.rs`.
