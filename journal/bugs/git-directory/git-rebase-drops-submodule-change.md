# A commit dropped a submodule change that only git has

**Found by** an independent tester (a model).

**How it shows.** After `git rebase main` of a task that upgraded a submodule, the task lands without the upgrade. So does one that is squashed with git, or whose upgrade git staged or committed.

**Cause.** weir skips submodules in git's index, and the commit inherits its new parent's list.

**Attempt, undone.** The commit took the index's changes of submodules, and a checkout kept them. A second tester (a model) showed that this deleted or undid landed work in plain use, which is worse.
A submodule has no directory, so nothing tells a user's change from an outdated index entry, and `weir status` showed neither.

| Use | The next commit |
|---|---|
| `git add --all` after a mixed reset, with an edit of `.gitmodules` | Deleted the submodule |
| `weir restore .` or `weir merge --abort` | Had the discarded change, which stayed in the index |
| `git commit` of a pending `weir merge main`, then `git reset --soft main` | Undid an upgrade on `main`, since the index lacks a merge's submodules |

**Fix.** weir does not guess. If the index has a submodule that differs from the checked-out commit's and from what a pending merge gives, every command that would replace the index fails.
`weir commit --allow PATH` takes git's version, and the error has the `git update-index` that drops it. `--allow` then takes no ignored file of that directory, and fails if other files would replace the submodule.

Two side effects of `git add --all` are no change, so that it stays usable. One is the deletion of a submodule that `HEAD` still has and whose declaration in `.gitmodules` is unchanged. The other is a nested
repository that `.gitmodules` does not declare.

**Rejected.** Taking the changes that a private commit has: after `git reset --soft NEWER` and `git commit`, that undoes a landed upgrade.

**Cost.** One more command after such a rebase. `weir status` and `weir diff` still list no submodule. A mixed `git reset` drops the change from the index, as it does for any submodule without a checkout.

**Tests.** `crates/weir/tests/e2e/git_directory/submodules.rs`. The first three fail with the attempt, and the four that call `expect_refusal` fail without the fix.

A git merge that leaves a change out has [its own entry](git-merge-lands-rejected-submodule-upgrade.md).
