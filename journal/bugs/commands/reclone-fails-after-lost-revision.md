# A leaf that was cloned at a revision could not be recloned after a restore lost it

**Found by** an independent tester (a model). `reclone` exited 4 on every repeat.

**Cause.** The new store had the same first rule, and a pull fails while a hub lacks that rule's revision. Only widenings could be left out.

**Fix.** If the clone has branches too, a revision from an earlier epoch becomes a widening. Otherwise nothing is left of the scope, and the error is a final `history_missing`.

**Cost.** None.

**Test.** `reclone::restored_hubs::leaves_are_recloned_after_the_hubs_lost_a_protection_and_a_widened_revision`.
