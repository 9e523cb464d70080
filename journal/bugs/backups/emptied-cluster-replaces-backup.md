# Hubs that started empty replaced the backup's tips

**Found by** an independent tester (a model).

Every hub lost its disk, and the service manager started them on empty ones. They formed a new group, whose empty record of `main` had the latest epoch.

- A scheduled `backup create` took that record, so the only backup lost its tip and policy.
- A restore on one hub joined the empty group. `main` then had no policy, and resolved to a commit that the policy had refused.

**Cause.** Hubs looked only at their stores to tell a new cluster from a lost one, and a backup is a leaf, which takes any record of a later epoch.

**Fix.** The position file has the position of the last commit. Empty hubs that know of one form no group until a restore or `cluster rebuild`. Without position files they do form one, and a
restored hub then [refuses it](../administration/second-cluster.md). `backup create` compares each hub's lineage with the backup's records, and refuses hubs that neither continue them nor follow a rebuild.

A second tester (a model) did the same with old disks on every hub, which keep their epoch. Hubs now ask for a rebuild if a position file has a commit that no log has, and a hub in the backup's epoch must have
all of the backup's batches (`hubs_that_are_all_rolled_back_replace_no_tip_of_the_backup`).

**Cost.** Hubs that are all emptied on purpose need `cluster rebuild`. After a restore of an older backup, a newer one can no longer be updated. Each update opens the store once more. Not measured.

**Test.** `hubs_that_start_empty_replace_neither_the_backup_nor_its_restored_tips` in `crates/weir/tests/e2e/backups.rs`.
