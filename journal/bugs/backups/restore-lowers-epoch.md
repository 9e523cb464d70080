# A second restore could get a lower epoch than the first

**Found by** an independent tester (a model), once, in a random sequence of runbooks.

**How it showed.** After two restores of one backup within a second, a leaf's confirmed pull lacked acknowledged landings.

**Cause.** A backup does not know the epochs after it, so only the clock ordered a restored group after them. An epoch has whole seconds and a random rest.
A leaf ignores the tips of a lower epoch, and took its own for newer ones than those confirmed.

**Fix.** A new epoch is above that in the position file of the forming hub, and of any emptied one. Without position files a restore takes 5 s, so right clocks suffice.
For wrong ones, a leaf refuses a confirmation or tags from a lower epoch than it has seen: `pull` reports `tips_confirmed: false`, and names the remedy.

**Rejected.** A rebuild above the epoch that a leaf reports: any read token could then stop landings, or use up the epochs.

**No complete fix exists.** Take two restores of one backup on new machines with equal clocks, which choose the epochs A and B. Neither gets any input from the other, so they choose the same ones if they happen in
the opposite order, and in one of the two orders the later epoch is not the higher. A counter in the backup does not help, since a backup may be a copy or read-only. Nor can a leaf follow the lower epoch:
it gets the same messages from an earlier group that has come back, whose confirmed tips lack acknowledged landings (P6).
`formation::test_later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still` in weir-consensus is the expected failure.

**Cost.** In that last case the leaf follows the hubs only after `cluster rebuild --force` with right clocks, or a new clone.

**Tests.** `later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still` in weir-sync, and `backups::pull_confirms_no_tip_of_a_lost_group_whose_epoch_is_ahead_of_the_clock`
on the real programs.
