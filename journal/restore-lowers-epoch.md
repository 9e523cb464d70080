# A second restore could get a lower epoch than the first

**Found by** an independent tester (a model), once, in a random sequence of runbooks.

**How it showed.** After two restores of one backup within a second, a leaf's confirmed pull lacked acknowledged landings.

**Cause.** A backup does not know the epochs after it, so only the clock ordered a restored group after them. An epoch has whole seconds and a random rest.
A leaf ignores the tips of a lower epoch, and took its own for newer ones than those confirmed.

**Fix.** A new epoch is above that in the position file of the forming hub, and of any emptied one. Without position files a restore takes 5 s, so right clocks suffice.
For wrong ones, a leaf refuses a confirmation or tags from a lower epoch than it has seen: `pull` reports `tips_confirmed: false`, and names the remedy.

**Rejected.** A rebuild above the epoch that a leaf reports: any read token could then stop landings, or use up the epochs.

**Cost.** In that last case the leaf follows the hubs only after `cluster rebuild --force` with right clocks, or a new clone.

**Tests.** `later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still` in weir-sync, and `backups::pull_confirms_no_tip_of_a_lost_group_whose_epoch_is_ahead_of_the_clock`
on the real programs.
