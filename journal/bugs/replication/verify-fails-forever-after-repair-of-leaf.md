# `verify` failed for ever on a repaired leaf

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A leaf lost the frame of an acknowledged write in both files, and got its content back. `verify` still reported a lost batch.

**Cause.** It required every stream to be whole, but no peer can replace a batch of the outbox.

**Fix.** For such a stream it reports only the lost frame, until the leaf has settled that.

**Cost.** None.

**Test:** `verification_passes_once_the_loss_of_an_outbox_frame_is_resolved` in weir-store.
