# A commit took a submodule change that a git merge had left out

**Found by** an independent tester (a model).

**Symptom.** `git merge` kept our submodule, which only the other side had upgraded. `weir commit` and `land` put the upgrade on `main`.

**Cause.** The index was compared only with the checked-out commit, so it showed no change, and the commit inherited the automatic merge.

**Fix.** The record of `.git` says whether git chose the parents. If it did, or its reflog has a later merge, the index is also compared at each submodule in which the parents differ. The commit then needs
`--allow PATH`, like [any such change](git-rebase-drops-submodule-change.md). The index of a merge by weir never has the other side's submodules, so it is not compared.

**Cost.** During a git merge, each read of a changed index lists the other parents' trees. [A merge that git repeated](repeated-git-merge-takes-submodule-change.md) was missed at first.

**Tests.** `upgrade_that_a_git_merge_leaves_out_is_not_committed` and the three after it in crates/weir/tests/e2e/git_directory/submodules.rs.
