# After `reclone`, the commit of a pending merge failed with `history_missing`

**Found by** an independent tester (a model) in a history checker's record, and reduced by another to a merge of three heads on a leaf of depth 1.

**Cause.** That commit runs the merge again, to record how it was resolved. `reclone` kept the merge's parents but not the history between them, and `commit` fetched only
the merge base of two heads.

**Fix.** `reclone` runs the merge on the new store, and fetches history until it succeeds, so the commit also works offline. `commit` fetches missing history as `merge` does.
`reclone` also no longer fails for a widening whose revision restored hubs have lost, which a merge can leave behind.

**Cost.** Up to two merges for each pending one, in `reclone` (not measured).

**Test.** `reclone::merge_of_three_heads_is_finished_offline_after_a_reclone`, and for the widening
`reclone::restored_hubs::leaves_are_recloned_after_the_hubs_lost_a_protection_and_a_widened_revision`.
