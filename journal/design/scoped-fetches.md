# What a scoped leaf fetches, and from whom

## The problem

With 3,000 leaves scoped to a moving `main`, version 0.3.0's handoff had a p99 of 4.8 s, and five tips a second saturated the hubs. A hub
rebuilt and compressed each whole blob for each follower, which then stored it whole. A commit cost a round trip for itself, one for each baseline,
and one for the blobs. A leaf whose hub could not read its disk, or was across a split from the commit, waited until the fault ended.

## Options

| Option | Verdict |
|---|---|
| Push each run of tips to all followers | One encoding, but a second mechanism: handoffs, jumps and idle leaves must still fetch. Leaves already fetch a tip once a second, staggered |
| The hub lists a whole closure, in pages | It cannot know what the leaf has beyond the manifests that it names. After `main` collapses its baselines, a task that forked earlier would bring thousands of blobs again. 8,000 forks would each bring the whole tree |
| The leaf names a base for each blob | Exact, but it must search manifests of 60,000 entries on its only thread |
| **The leaf names what it shows. One bounded reply guesses the closure, and the walk by id, now with paths, fetches the rest** | A wrong guess costs at most 1 MiB or a round trip. The rules for depth and heads are untouched, because a baseline that arrives early waits in memory until the walk reaches it |

A hub forwards stored records without hashing them, since the leaf must do that anyway. A reply that fails makes the leaf fetch whole
artifacts for 5 s, and that path marks the damage. A clone has no base, so it gets each chain's stored root and one composed delta. The root is
a blob that it may not need, but nothing is compressed.

## Results

40 followers of one hub, 8 tips a second, each changing a line in 10 files of 27 KB; 6,000 files, 300 of them stored as deltas. The CPU is that
hub's minus that of a hub without leaves. These are development builds on a heavily loaded machine, alternated three times, so only the ratios carry over.

| | Before | With deltas and one request |
|---|---|---|
| Hub's CPU for each follower and tip, µs | 2,675; 2,705; 2,492 | 448; 430; 380 |
| Hub's CPU for a clone, ms | 202; 212; 168 | 81; 62; 73 |
| Leaf's growth for each tip, KB | 74.5; 74.6; 74.5 | 3.7; 3.6; 3.7 |

Deltas and the single request were built together, and not measured apart. The remaining cost includes heartbeats and the announcement of each
tip. Staggered followers ask for about 64 different pairs of tips a second, so 40 of them share few replies; 250 should share three in four (calculated).

## Manifest patches

A manifest's entries are not prefix-compressed, so the blob delta codec serves, with the overlaid entries of the replaced chain as its base. No new
instruction set was needed. A full manifest of 60,000 entries with 20 changes goes from 2,112,272 bytes to 857. The hub spends 34 to 42 ms once for each chain, and the leaf 42 to 52 ms
to rebuild and compress it (development build). So a patch saves the hub's link, and no time on a fast one. The leaf still stores the manifest whole, and its gate checks every entry.

## Asking other hubs

| Option | Verdict |
|---|---|
| Treat a slow fetch as a slow hub, and fail over | Lists all heads again and resends the outbox. Leaves that left slow hubs piled onto others in the fleet's run, and in a split the next commit is on the first side again |
| A standing connection to a second hub | Doubles 6,000 connections, and in a split that hub is on the wrong side half the time |
| The hub asks its peers | It cannot, in a split or with a blocked disk |
| **Dial other hubs in turn, for the outstanding fetches only** | In virtual time with 1 ms links: under 100 ms across a split of six hubs, under 20 ms the next time, and under 80 ms past a paused hub |

A fixed timeout of 50 ms would move nearly every clone, and repeat up to 12 MB each time. So the timeout follows the measured latency, doubles with each move, and is at least 500 ms
for a large fetch. A wait for a commit that nobody has pushed costs one round of handshakes at once, and then one every 2 to 16 s.
