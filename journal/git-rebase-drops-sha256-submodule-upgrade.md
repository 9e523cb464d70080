# A git rebase drops the upgrade of a SHA-256 submodule (open)

**Found by** an independent tester (a model).

**Symptom.** After `git rebase` and `weir commit`, a task lands without its upgrade.

**Cause.** A tree's `.git` uses SHA-1, so [the check of its index](git-rebase-drops-submodule-change.md) sees no such submodule.

**Fix.** None was tried, for lack of time. weir would have to compare the manifests before and after the rebase, and keep the difference until the next commit.

**Test.** `rebased_task_keeps_its_upgrade` in crates/weir/tests/e2e/git/sha256.rs is expected to fail.
