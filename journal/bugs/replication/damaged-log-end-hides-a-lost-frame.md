# A damaged `log-end` hides the loss of a leaf's last frame

**Found by** the simulator: `replay 800013569 --profile data-loss` at 163c9a2e violates I11.

1. A leaf's last frame, which holds a branch record, is destroyed in the log and in the summary.
2. The next start reports the loss, because the log ends before `log-end`, and truncates the frame. The disk is full, so the leaf cannot store its record of the loss.
3. A bit of `log-end` flips, and the leaf loses power.
4. The next start has no recorded position and reports no loss. The leaf answers with the branch's previous record.

Neither case of [the read error of `log-end`](read-error-of-log-end-hides-a-lost-frame.md) is involved.

**Fix.** Three rules, none of which changes a format or a flush:

- One flipped bit of `log-end` is corrected by its checksum. That settles this seed, and keeps a flip beside a torn write from forcing a reclone.
- Worse damage beside an incomplete last frame is a loss, as an unreadable `log-end` already was. A file that is absent, short or zeros is not, since a power loss during the first flush leaves that.
- A start that finds the loss truncates the frame to one byte that is not zero. So the next start still sees an incomplete frame, and any later frame overwrites the byte.

| Rejected | Drawback |
|---|---|
| Treat every failed checksum as a loss | Damage to `log-end` alone would force a reclone |
| Keep a second copy of the position in another file | It changes the store's format, and adds a write to each flush |
| Keep the whole frame until the loss is recorded | The flush of that record must truncate it first, and can fail on the full disk afterwards |

What stays undetectable is a last frame and a `log-end` that all read as never written.

**Cost.** A torn write beside a destroyed `log-end` now forces a reclone.

**Tests:** `end_marker::the_loss_of_the_last_frame_is_reported_after_damage_to_the_marker` in the store, whose first form was an expected failure, and the simulator's `damaged_end_marker_hides_no_lost_frame`.
