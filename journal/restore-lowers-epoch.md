# A second restore can get a lower epoch than the first (open)

**Found by** an independent tester (a model), once, in a random sequence of runbooks.

**How it shows.** After two restores of one backup within a second, a leaf's confirmed pull lacked acknowledged landings.

**Cause,** from reading. A backup does not know the epochs after it, so only the clock orders a restored group after them. An epoch has whole seconds and a random rest,
and a leaf ignores the tips of a lower one. A clock that is behind has the same effect.

**Why it is open.** No code was tried. Waiting for the next second would not help a slow clock. For that, leaves must report their epoch, and the hubs must rebuild above it.

**Test:** the expected failure `test_later_restore_of_one_backup_has_a_higher_epoch_although_the_clock_stands_still` shows the order of the epochs, not the pull.
