# What 2 TB of files showed

The largest store had 40 million blobs of 12 bytes, so no delta chain had ever been long or cold. [The figures](../../docs/performance/two-terabytes.md) are of 40 million versions of 50 KB files.
Every comparison below alternated old and new on a machine with a load average of 170 to 280, at a raised priority.

## A hub's local copies

At a chain's limit, a hub stored the whole chain again as one delta on its root. In a trial at a fortieth of the size, those copies were 70% of the store, which projected to 55 GB.
A hub now composes only the newest links, [as a leaf does](leaf-growth.md), so one rule replaces two. The old rule is in the parent of 8fd4ea13.

| | On the root | Newest links |
|---|---|---|
| The store at a fortieth, one run | 1.37 GB | 0.96 GB |
| Copies in `fleet soak`, with their summaries: bytes a push, one run | 488 | 324 |
| Their number for each push | 0.53 | 0.74 |
| `following` at 160 landings a second: the three hubs' cores | 1.60, 1.87, 1.47 | 1.78, 1.92, 1.59 |
| A hub's CPU for its first clone of 6,000 files, ms | 60, 80, 200 | 90, 290, 290 |
| For the next | 50, 70, 60 | 60, 70, 70 |

**It is a trade.** Chains stay nearer their limit, so reads follow more links, and more copies hide the delta that a follower needs. That is 3 to 11% more CPU time under landings.
We took it because a hub of the fleet has most of its cores idle, while nothing ever frees its disk. A push still takes about 3,280 bytes against the target of 3,200. Longer chains would close that, and every cold read would pay.

A copy is staged before its batch, so its base must be stored already. The trial fell back to the root otherwise; now older links join until the base is.

## Verification

`weir verify` used one core. It now scans the summaries on one thread, and checks windows of 131,072 records on all cores, against the extents as of the window's end. The workers also drop each manifest's references to stored blobs,
so the serial closure sees only manifests. At 1.2 million blobs on 8 cores it took 13.4, 11.7 and 15.1 s, against 163, 90 and 84.

Its table of extents is reserved from the checkpoint's counts, and blobs have left the closed set: 88 bytes an artifact at full size, where 170 were documented. At 1.2 million the windows outweigh that, and it takes 240 MB against 215.
Sorting a window by root would save most of the decompression, but the summaries do not name a delta's base. It was not built.

## The rebuild, which misses its target

30 minutes need 22,000 blobs a second. With enough memory a hub copied about 20,000, on 3.6 cores. Twelve origins depend on each other's blobs, so we expect most batches to lack a base on arrival, and to be verified by one job at a time.

**The wrong guess** was that jobs of 16 MiB, or 320 blobs, left the threads idle between them. 22ed842e let them grow to 128 MiB. A backup then wrote 130, 129 and 125 MB of summaries in 30 s, against 121, 125 and 129, so it was reverted.
The rebuild's and the backup's published rates were measured with it.

By reading, the serial work grows with the job: looking up its bases, preloading its index pages, and then staging it, while no other job runs. The state machine alone took about 9 µs a blob.
The next step is to verify one job while the last is staged. With a cap of 2 GB the limit is the disk instead: each file's chain reaches back about 55 versions, or 2.4 GB of this log.
