# An empty ref disabled git in a tree

**Found by** an independent tester (a model).

**How it showed.** A power loss emptied the ref of `git checkout -b`. git then told the user to run `weir status`, and neither that nor a forced checkout helped.

**Cause.** git does not sync refs. Each update of `.git` failed on the one that `HEAD` names, and left its placeholders.

**Fix.** weir deletes that ref if it is empty or zeros. The branch is then its packed ref, or has no commit. No file is touched.

**Rejected on paper.** Setting `core.fsync`: it slows git down, and does not help an existing `.git`.

**Test.** `branch_that_a_power_loss_emptied_does_not_disable_git` in `crates/weir/tests/e2e/git_directory/reads.rs`.
