# After a reclone, a sandbox did not send its commits to restored hubs

**Found by** a tester (a model).

**How it showed.** A sandbox pushed, the store was replaced, and the hubs were restored. Its `push` exited with 0, and no hub had the commit.

**Cause.** A new store remembered only the commits of the leaf's own outbox.

**Fix.** It remembers each identity's, and each outbox's audit covers them. An entry stops belonging to an identity once that has a start note, which its removal or reuse writes.

**Test.** `a_sandbox_sends_its_commits_from_before_two_reclones_to_restored_hubs` in `crates/weir/tests/e2e/identities/accounting.rs`.
