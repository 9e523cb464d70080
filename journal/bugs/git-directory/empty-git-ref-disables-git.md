# An empty ref disabled git in a tree

**Found by** an independent tester (a model).

**How it showed.** A power loss emptied the ref of `git checkout -b`. git then told the user to run `weir status`, and neither that nor a forced checkout helped.

**Cause.** git does not sync refs. Each update of `.git` failed on the one that `HEAD` names, and left its placeholders.

**Fix.** A forced checkout deletes that ref if it is empty or zeros, and the errors before that say so.

**Tried and undone.** Deleting it in every command. A tester (a model) showed that weir then missed git's move to an older commit, and committed the older files.

**Rejected on paper.** Setting `core.fsync`: it slows git down, and does not help an existing `.git`.

**Test.** `branch_that_a_power_loss_emptied_is_repaired_only_by_a_forced_checkout` in `crates/weir/tests/e2e/git_directory/reads.rs`.
