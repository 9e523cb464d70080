# A merge by weir was taken for a downgrade of a submodule

**Found by** an independent tester (a model). It was a regression from [another fix](../git-directory/git-merge-lands-rejected-submodule-upgrade.md).

**How it showed.** `git commit` concluded a `weir merge` of a submodule's upgrade. After a `git merge` of a private branch, or a switch to another commit and back, `weir commit`
was refused. The hint's `--allow` then undid the upgrade.

**Cause.** Any merge in the reflog, and any change of parents, made the pending merge count as git's.

**Fix.** The record of `.git` keeps the commit that concluded weir's merge, and its parents. While `HEAD` descends from it and the parents are the same, the merge is weir's.

**Not covered.** From reading, the refusal remains if that commit is also amended.

**Cost.** Following a move of `HEAD` reads the reflog once more.

**Tests.** The callers of `commit_weir_merge_of_an_upgrade_with_git` in `crates/weir/tests/e2e/git_directory/submodules.rs`.
