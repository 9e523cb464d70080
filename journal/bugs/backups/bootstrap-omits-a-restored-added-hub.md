# `bootstrap` started a group without the hub that had the backup

**Found by** a tester (a model).

**How it showed.** Every hub was lost, and the backup was restored on a hub that had been added after it. The other hubs had their first configurations. `bootstrap` formed a group of only those, which served an empty repository.
After `add-hub` the commits returned, without the tips, policies and tags.

**Cause.** The command required every hub to answer, but not that the hubs admit each other. No record of the addition was left.

**Fix.** The push that starts a group also has an `AddHub` for each member that some hub does not list. Hubs apply one push at once, so none forms a group without it. `rebuild` does the same.

**Cost.** None outside those commands.

**Test:** `restores::bootstrap_continues_from_a_backup_on_a_hub_that_the_other_configurations_lack`, which fails with 0.6.0.
