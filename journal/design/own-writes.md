# Storing a leaf's own writes once

## Problem

A full leaf writes a commit to its outbox, and stores it again when the hub's batch with that commit arrives in its feed. A search of
the log for a pushed file's content found two copies, so an import took twice its size on the importing leaf.

## Options

These were compared by counterexample, not by timing.

| Option | Result |
|---|---|
| The hub leaves the leaf's own records out | It would encode a batch for each follower, and a relay could not pass the batch on |
| Delete acknowledged outbox segments | Writes and feed share segments, and nothing in the log can be deleted |
| Drop the duplicates silently | A relay would send batches without their blobs |
| **Store their ids in the batch's entry** | Chosen. A relay puts the blobs back when it reads the batch |

Only whole blobs of at least 4 KiB are left out. Putting back a delta would send the whole file, and reading such a batch searches its
segment's summary, which is too slow for every small push. A store without an outbox, so a hub or a backup, never leaves anything out.

The second copy had a use that I first overlooked. If the outbox's frame is lost in both files, the leaf's version vector would still
claim the batch, and no pull would bring the blob. So a replay ends the stream before a batch whose omitted blobs are absent.

A blob is left out only if the outbox's copy is already durable. On a machine with a load average above 100, 4 of 80 pushes of a 100 kB file were stored twice, in 0.5.0 and in 0.6.0 alike.
The likely cause, which was not traced, is that the hub's batch returned before the leaf's own fsync. That costs only space.
