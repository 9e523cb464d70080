# One refused commit kept a full leaf from repairing restored hubs

**Found by** a tester (a model).

**How it showed.** While any sandbox had a commit whose token was refused, the leaf returned none of the other agents' commits.

**Cause.** Digests were suspended while any outbox had a write.

**Fix.** The digest is a sum of ids, so the leaf subtracts the withheld manifests. The table of those is conservative, so a full leaf asks its hub about them every few seconds: one that the hub has would otherwise raise the alarm for good.

**Test.** `a_refused_commit_does_not_keep_a_full_leaf_from_repairing_restored_hubs` in `crates/weir/tests/e2e/identities/accounting.rs`.
