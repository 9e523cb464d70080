# A backup could not be updated during a partition

**Found by** an independent tester (a model).

Five hubs were split three to two, both sides took pushes, and `backup create` reached all of them. The second run failed with `invalid_state` and advised a restore, although no hub had lost anything.

**Cause.** The [check for rolled-back hubs](emptied-cluster-replaces-backup.md) required one hub to have all of the backup's batches, but a backup is the union of all hubs.

**Fix.** Hubs that lack batches are examined last. One is pulled from if it is in the backup's group, the hubs together have every batch, and it has each tip and ledger head of the backup.
It may lack one if it has no leader and has not reached that record's index, as on the minority side.

**Rejected.** The union of the vectors alone: one cut-off hub with the lost batches would let a rolled-back majority replace the tips.

**Cost.** For each hub that lacks batches, one more connection and one fetch for each tip and ledger. Not measured.

**Tests.** `backup_is_updated_from_both_sides_of_a_partition` and `rolled_back_majority_replaces_no_tip_although_an_isolated_hub_has_every_batch` in `crates/weir/tests/e2e/backups.rs`.
