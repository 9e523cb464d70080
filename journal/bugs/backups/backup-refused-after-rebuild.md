# A backup could be updated only once after a rebuild

**Found by** an independent tester (a model).

A lost majority lost a push that the backup held. After `cluster rebuild` one update succeeded, and every later one failed with `invalid_state` and advised a restore.

**Cause.** The first update stored records of the new group. [The check for rolled-back hubs](emptied-cluster-replaces-backup.md) then required that group to have every batch of the backup, also the lost ones.

**Fix.** Before it pulls from a hub that may lack batches for such a reason, the backup saves its vector in `waived-vector`. Later updates require only the streams that have advanced since.

**Cost.** One small file in such a backup.

**Test.** `backup_is_updated_after_a_rebuild_until_the_new_group_loses_a_landing` in `crates/weir/tests/e2e/replaced_hubs.rs`.

A second tester (a model) found two more cases. If 0.4.0 made the first update, nothing was saved, and updates are refused, as they are if `waived-vector` is damaged.
And if both holders of a push lost it without a rebuild, the update was refused too. The backup now reads the batches that the hubs lack, and goes on if each is a client's push, which has
a token and a time, and if the hub has all its tips. A batch of 0.4.0 has no time and cannot be told from a landing, so its loss still needs `cluster rebuild --force`, as the hint says.
The test is `backup_is_updated_after_both_holders_of_a_push_have_lost_it`. A tester (a model) found that this also accepted the loss of a revocation, so a batch with an admin
record is no such push: `backup_refuses_hubs_that_have_lost_a_revocation`.

**Undone** (cff7933c, 759c5da8). A backup of 0.4.0, or one with a damaged `waived-vector`, was updated from any hubs that had its tips and ledger heads. A third tester (a model) showed that
rolled-back hubs then overwrote its only copy of a policy. That loss is worse than a refusal that names its remedy. `hubs_that_are_rolled_back_with_their_position_files_replace_no_policy_of_the_backup` now has that case.
