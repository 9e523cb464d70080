# A read error of `log-end` hid the loss of the last frame

**Found by** the simulator, once in about 120,000 seeds: `replay 700118169 --profile ledgers` at 4ed10a16 violated P3. 0.5.0 has the same code.

A leaf's only frame was destroyed in both files, and one read failed with `EIO` during its next start. That was the read of `log-end`, and the store took
any media error there for an absent file. Without a recorded position the frame looked like a torn write, so the start truncated it and the leaf answered without its manifest.

The first suspects were outlines and the index of a leaf's own manifests, which had just changed. Neither is involved.

**Fixed** by the rule that the log's pages already had: a failed read is not absence.

| Case | Now | Test, in `end_marker::` of the store |
|---|---|---|
| One read of `log-end` fails | It is attempted three times | `a_failed_read_during_a_start_never_hides_the_loss_of_the_last_frame`, which fails each read of a start in turn |
| All three fail | An incomplete last frame is reported as a possible loss. A complete log opens as before | `an_unreadable_marker_is_a_loss_only_if_the_last_frame_is_incomplete` |
| A process ended between a frame's fsync and the write of `log-end`. The next start published the frame, and it was destroyed before another flush | A start advances `log-end` over what it replays | `the_loss_of_a_frame_that_only_a_start_has_published_is_reported` |

The third case was a wrong guess about this seed, and a bug too. The simulator cannot find it: it waives P3 when a recovery of the damaged disk reports no loss.

A `log-end` that is absent or fails its checksum still records no position, because a power loss during the first flush leaves that beside a torn frame.
Hiding a loss that way takes damage to three files.
