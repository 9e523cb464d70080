# A backup lacked a tag or landing that was acknowledged before it began

**Found by** a tester (a model), with 0.5 s for each fsync of the hubs: the tag was absent in 6 of 6 tries, and the landing in 2 of 6.

**Cause.** A wire client is answered once two hubs have stored a record. A pull brings only the records that its hub shows, one flush later.

**Fix.** A hub's status lists the branches and ledgers whose newest stored record it does not show yet. The backup waits until each serving hub shows those of its first status, and then pulls.

The first version failed the command if a hub never showed them. A tester then found that one hung disk blocked every backup, so such a hub now counts as absent
(`external_tools_show_that_a_backup_omits_a_hub_that_hangs_before_it_shows_a_record`).

| Rejected | Why |
|---|---|
| Confirm the tips with the leader | A backup must work without one, and then the gap stays |
| Pull until the backup has the hub's newest index | Records of different branches can be shown out of order |

**Cost.** About one flush of each hub that is landing. Hubs of 0.6.0 list nothing, so the gap lasts until they are upgraded.

**Test:** `restores::external_tools_show_that_a_backup_of_slow_hubs_has_each_acknowledged_tag`, which fails with 0.6.0.
