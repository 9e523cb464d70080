# A restarted leaf hid a manifest that its checkpoint defers

**Found by** the simulator: seed 90 of the profile `scoped` reported P3 after a lost frame, although that start counted no lost entry.

A scoped leaf gets a manifest before its blobs, so a checkpoint often lists it as deferred. The blobs arrive, and the leaf shows it. If both copies of the manifest's frame are then destroyed,
the next start does not replay that frame, which is before the checkpoint, and finds no gap. It replays the blobs, cannot read the manifest to promote it, lists it as damaged, and answers without it.
A full leaf had the same bug. We had also suspected the checker, which was right.

**Fixed.** A hub already treated an unreadable deferred artifact as evidence, and waited for its repair. A leaf now takes it for what it is, a lost frame, and [stays damaged](../../design/damaged-leaves.md).
The gate reads the summary's copy when the log's fails, so one damaged copy does not cause this.

Waiting for the repair, as a hub does, would gain nothing: the scrub finds the same frame later, and the leaf is damaged from then on.

The test is `leaf_damage::a_leaf_that_lost_the_frame_of_a_manifest_that_its_checkpoint_defers_is_recovering`, and the seed is in the sweep again.

**3,000 new seeds** of that profile then gave four reports, each of a lost frame that held an unacknowledged write.

| Seeds | The wait for acknowledgement | Cause |
|---|---|---|
| 501329, 502417 | Failed with `DamagedWrite`, on a leaf that did not count as damaged, so that `reclone` would fail too | The frame was before the checkpoint, and only the scrub recorded such a loss. The read of the outbox now does |
| 501394 | The same, on a damaged leaf | The simulator's agents did not expect this documented error |
| 500282 | Succeeded, on a damaged leaf. The write was in the last frame, and left no gap in the outbox | No command gives that answer: such a leaf refuses `push`, and `reclone` waits only for the writes that survive. The agents now expect exactly those |

The next 3,000 had one more of the last kind: a damaged leaf, which refuses `pull`, had lost a widening of its scope with the frame (600833).
