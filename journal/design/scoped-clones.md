# A hub's CPU for a scoped clone

## The problem

Hubs serve hundreds of clones a minute of nearly the same tree. After 70,000 landings each took a hub 2.6 to 2.9 s, although nothing was compressed: for every blob the hub
looked up and read a chain of up to five records, and composed it. The target is 0.4 s. A clone needs the superseded versions in its baselines too (P2), and gets 210 MB.

## Options

| Option | Verdict |
|---|---|
| A prebuilt pack of a recent tip, and then a jump | A second way to fetch, to resume and to hedge. Not built |
| Cache whole replies | Forty files change each second, so a reply of 256 files is soon out of date. Not built |
| **Cache each blob's root and composed delta** | A later clone reads only the new blobs. It takes about 280 MB for 60,000 files |

## What each change gained

After 60,000 landings, on a busy machine. Each of the last two steps was measured against the one before it, within a minute.

| | CPU of a repeated clone, ms |
|---|---|
| An LRU cache, and requests in path order, so that a file's versions share their root in one reply | 590 to 850 |
| No reordering on a hit, and no paths in requests | 660 to 710: no clear gain |
| A flat map under a shared lock | 490 to 600 |
| One lock for each request, records written straight into the reply, and no copy into the frame | 360 to 460 |

We took the lookups' 15% of the profile for the LRU list's cache misses. Most of the cost was the clone's 12 jobs contending for its mutex, which showed as 6,000
involuntary switches for each clone.

What is left is one copy (14%), encryption (7%), and the kernel's sends and wake-ups, of which the paced [bulk sender](large-pushes.md) causes 4,000 a clone. We kept
the pacing, since it protects acknowledgements.
