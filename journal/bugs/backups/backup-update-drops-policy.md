# An update from rolled-back hubs dropped a backup's policy

**Found by** an independent tester (a model).

Every hub was rolled back to a snapshot, with its position file. Between the snapshot and the backup only a policy had been committed. After five more landings, `backup create`
succeeded and replaced the only copy of the policy. The tester saw the same with a fast-forward landing of a commit from before the snapshot.

**Cause.** Such hubs keep their epoch and use the same indexes again, so [the check](emptied-cluster-replaces-backup.md) recognizes them only by the batches that they lack. Neither change made a batch.

**Fix.** The leader appends an empty batch with each entry for which it writes no manifest or page.

| Rejected | Why |
|---|---|
| Compare the policies | A record has only the position of its last change, so a lost policy looks like one that was removed on purpose |
| Require each new tip to descend from the backup's | It covers only the landing, and needs the new manifests before the backup takes the records |
| A batch with a small blob. It was built first, and passed the tests | It adds to the artifact counts of `verify` and `status` |
| An empty batch without a pusher | That is how a lost batch is sent, and each one can make a recovering hub ask for new targets |

**Cost.** One more batch on every replica for each fast-forward and each change of protection. Speed was not measured. Entries that 0.4.0 committed have no such batch, nor has one that a leader proposed as its disk failed.

**Tests.** The two `hubs_that_are_rolled_back_with_their_position_files_*` in `crates/weir/tests/e2e/backups.rs`.
