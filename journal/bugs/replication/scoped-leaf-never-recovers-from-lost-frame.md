# A scoped leaf never recovered from the loss of its tip's frame

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With that frame damaged in both files, every pull timed out.

**Cause.** The tip's record is in a later frame, and survived. Each fetch named that tip as known, so the hub's replies were deltas on content that the leaf lacked.

**Fix.** A fetch names only a tip that is visible, both after a start and when a newer tip arrives.

**Cost.** One lookup for each fetched tip.

**Test:** `stores::scoped_leaf_recovers_from_the_loss_of_the_frame_with_its_tip`.
