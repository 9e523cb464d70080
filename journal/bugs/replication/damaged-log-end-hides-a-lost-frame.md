# A damaged `log-end` hides the loss of a leaf's last frame

**Open.** Found by the simulator: `replay 800013569 --profile data-loss` at 163c9a2e violates I11.

1. A leaf's last frame, which holds a branch record, is destroyed in the log and in the summary.
2. The next start reports the loss, because the log ends before `log-end`, and truncates the frame. The disk is full, so the leaf cannot store its record of the loss.
3. A bit of `log-end` flips, and the leaf loses power.
4. The next start has no recorded position and reports no loss. The leaf answers with the branch's previous record.

Neither case of [the read error of `log-end`](read-error-of-log-end-hides-a-lost-frame.md) is involved. The checker is right: `promises.md` has no limit for this fault, so it is unchanged.

| Option, not implemented | Drawback |
|---|---|
| Treat a failed checksum beside an incomplete frame as a loss | Step 2 has truncated the frame. A torn write beside a damaged `log-end` would also force a needless reclone |
| Treat every failed checksum as a loss | One flipped bit, or a power loss during the first flush, would force a reclone |
| Keep a second copy of the position in another file | It changes the store's format, and adds a write to each flush |
| Keep the destroyed frame until the loss is recorded, with the first option | The most promising. It changes the order of recovery's writes, which needs a large sweep |

**Test:** `end_marker::the_loss_of_the_last_frame_is_reported_after_a_bit_flip_in_the_marker` in the store, an expected failure.
