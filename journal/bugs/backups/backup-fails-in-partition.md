# A backup failed during a partition

**Found by** an independent tester (a model), on the real programs. It is a regression of 66c432f1, since which a leaf reads from a lagging hub only after trying the others.

**How it showed.** With two of five hubs cut off from the rest, `backup create` said that those two did not serve, although it reached all five.

**Cause.** A backup pulls from each hub through a leaf that prefers it. A minority's hubs report that they lag, so the leaf moved to the majority before it pulled. Before that commit the pull only won a race with the move.

**Fix.** A backup's leaf accepts its preferred hub although that lags. It still leaves one that is silent.

**Cost.** Not measured. A backup now waits for a slow hub's answer, up to the leaf's timeout for a pull.

**Test:** `backups::backup_has_the_pushes_of_both_sides_of_a_partition`.
