# An offline `git rebase main BRANCH` brought deleted files back

**Found by** an independent tester (a model), as a regression of [linking landings only by their history](former-tip-is-false-git-ancestor.md).

**How it showed.** A scoped leaf pulled past 80 landings, lost its hubs, and checked out `main`, which so had no parents. `git rebase main private` replayed the old fork point as a root, and its deleted files landed again.
The same followed an upgrade, if `weir status` ran before the daemon and so could not check the parents from 0.4.0.

**Cause.** `weir commit` refuses what such a rebase brings back, but took the old side from the reflog of `HEAD`, which lacks it if the rebase names a branch. It also forgot the rebase when weir moved the tree.

**Fix.** A rebase's copy of one of weir's commits is recognized by its author, time and subject. If the original is an ancestor of the new base, or may be one, its outdated files are refused.
A starting daemon checks the parents that such a command could not.

**Cost.** After a rebase, reading git's index also reads each commit that weir wrote. A rebase without a merge base still succeeds, or stops at false conflicts. [A later fix](offline-cherry-pick-restores-deleted-file.md) gives it one in this case.

**Tests.** `offline_rebase_of_a_named_branch_brings_no_deleted_file_back` and `starting_daemon_verifies_the_parents_that_an_offline_command_could_not` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.

Another tester (a model) found [a gap](offline-leaf-assumes-ancestry.md) and [a false refusal](../merging/cherry-pick-of-root-refused.md).
