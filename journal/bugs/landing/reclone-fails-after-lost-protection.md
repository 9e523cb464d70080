# After a restore that lost a protection, no leaf could be recloned

**Found by** an independent tester (a model), who was checking [the fix for lost tips](../backups/lost-records-survive-restore.md). `reclone` exited 4 with "the hub is behind this leaf".

**Cause.** The new store had to have each branch record of the old one. The record that ends a lost protection exists only on the leaves that knew it.

**Fix.** An unprotected branch needs no record in the new store. One that it has must still be as new.

**Cost.** None.

**Test.** `reclone::restored_hubs::leaves_are_recloned_after_the_hubs_lost_a_protection_and_a_widened_revision`.
