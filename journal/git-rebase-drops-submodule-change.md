# A commit drops a submodule change that only git has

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

**Open.** A fix needs the working tree to track submodules itself, so that status, restore, merge and abort treat them as they do files.

**Tests.** `crates/weir/tests/e2e/git_directory/submodules.rs`. `upgrade_of_a_submodule_in_a_private_commit_lands` is expected to fail. The others fail with the attempt.
