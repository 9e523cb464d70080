# An update from rolled-back hubs drops a backup's policy (open)

**Found by** an independent tester (a model).

Every hub was rolled back to a snapshot, with its position file. Between the snapshot and the backup only a policy had been committed. After five more landings, `backup create`
succeeded and replaced the only copy of the policy. The tester saw the same with a fast-forward landing of a commit from before the snapshot.

**Cause.** Such hubs keep their epoch and use the same indexes again, so [the check](emptied-cluster-replaces-backup.md) recognizes them only by the batches that they lack. Neither change makes a batch.

**Not fixed.** These options were considered, and none was implemented:

| Option | Obstacle |
|---|---|
| Compare the policies | A record has only the position of its last change, so a lost policy looks like one that was removed on purpose |
| Require each new tip to descend from the backup's | It covers only the landing, and needs the new manifests before the backup takes the records |
| Write a batch with every commit of the tip log | It should cover both, but changes the commit path, and there was no time to test that |

**Test.** `hubs_that_are_rolled_back_with_their_position_files_replace_no_policy_of_the_backup` in `crates/weir/tests/e2e/known_issues/backups.rs` is expected to fail.
