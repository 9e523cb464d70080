# After a restore, no command reached an epoch that only leaves had seen

**Found by** a tester (a model). One `rebuild` ran on a clock that was 30 days ahead. Later every hub was restored, with an older copy of the cluster's directory. Leaves kept the lost tip, and the runbook's `rebuild --force` changed nothing.

**Cause.** A new epoch is above the clock, the directory's last one and the hubs'. None of those knew the leaves' epoch.

**Fix.** The leaf's notice names `weir cluster rebuild --force --min-epoch N`, with its own epoch. Refusing a fast clock was rejected: the hubs' clocks can be as wrong, and it would not help leaves that have such an epoch already.

**Cost.** One option.

**Test:** `backups::pull_confirms_no_tip_of_a_lost_group_whose_epoch_is_ahead_of_the_clock` runs the command in the notice.
