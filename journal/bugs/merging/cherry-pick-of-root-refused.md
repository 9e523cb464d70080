# `weir commit` refused a cherry-pick of the root commit

**Found by** an independent tester (a model), as a regression of [an earlier fix](../git-directory/offline-cherry-pick-restores-deleted-file.md).

**How it showed.** `git cherry-pick ROOT` restored a deleted file, and the commit needed `--allow`.

**Cause.** Every copy of a commit without parents counted as a replay for lack of a merge base.

**Fix.** The record notes whether a commit has ever been one of several roots. If the history's real root has not, no range can have included it by accident.
A landing that is a root only in git is still refused, since its copy adds every file of that time and not its own change.

**Cost.** None.

**Test.** `cherry_pick_of_the_root_commit_is_committed` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
