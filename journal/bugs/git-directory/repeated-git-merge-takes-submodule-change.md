# A merge that git aborted and repeated took a submodule change

**Found by** the authors (models), by reading [an earlier fix](git-merge-lands-rejected-submodule-upgrade.md).

**How it showed.** After `weir merge`, `git merge --abort` and `git merge --no-commit --strategy=ours`, a commit took the upgrade that git had left out.

**Cause.** The parents were those of weir's merge, and git logs no `merge` entry for an uncommitted one. So the merge still counted as weir's.

**Fix.** It is git's if `MERGE_MODE` exists, which weir never writes.

**Open** once `git commit` has deleted that file. `upgrade_that_git_leaves_out_of_a_repeated_merge_and_commits_is_not_committed` is expected to fail.

**Tried and undone.** Taking a reset before that commit for the abort. A tester (a model) showed that a hook's stash, or two earlier resets in one second, then refused weir's own merge, and that the hint undid
the upgrade (`weir_merge_keeps_an_upgrade_after_a_hook_of_git_has_reset_and_restored_it`).

**Test.** `upgrade_that_git_leaves_out_after_aborting_a_weir_merge_is_not_committed` in `crates/weir/tests/e2e/git_directory/submodules.rs`.
