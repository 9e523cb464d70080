# The deferred set

## The problem

A manifest stays deferred until all that it references is closed. The obvious implementation checks every deferred
manifest on each arrival, so that everything slows down as the set grows. I4 asks for a cost in
proportion to the waiting manifests, and the memory target for 200,000 deferred deltas plus 1,000 deferred manifests of 60,000 files
in 256 MB. The second half is 60 million missing references, so even four bytes for each is 240 MB.

## Options

All four are in `testing/weir-bench/src/deferred_designs/`, behind one trait.

- **Rescan.** We gave it every advantage: references stay in memory, a closed one is never checked twice, and only a
  blob starts a pass.
- **Reverse index.** Each missing reference lists its waiters as 32-bit indexes, and each manifest has a count.
- **Sequential window.** A manifest watches its first 64 missing references. When all have arrived, it is loaded again
  and the scan goes on.
- **Spread window,** the product. The same, but the scan visits index `i × stride mod n`, with a stride near `0.618 n`.

`deferred-designs --seed 1`, `2` and `3` ran on one core each of a shared 32-core AMD EPYC virtual machine. The store is a
hash table, and a load decompresses, hashes and parses the record (about 9 ms for 60,000 files). Times are medians, with
the worst of three in brackets. They vary by about a quarter. "Defer" is the time to take the manifests, and "resolve" the
time to take the blobs and promote.

| Workload | | Rescan | Reverse index | Sequential window | Spread window |
|---|---|---|---|---|---|
| 200,000 deltas lacking 3 blobs; unrelated blobs | per arrival | 47 ms (59) | 0.9 µs (1.1) | 1.0 µs (1.1) | 0.8 µs (0.9) |
| The same; their own blobs, shuffled | per arrival | 38 ms (40) | 2.6 µs (3.0) | 2.9 µs (3.2) | 4.6 µs (4.8) |
| | memory | 52 MB | 131 MB | 131 MB | 88 MB |
| 100,000 wait for one blob | resolve | 40 ms (53) | 42 ms (45) | 40 ms (42) | 150 ms (165) |
| 5,000 chains 40 deep, newest first | per arrival | 373 ms (409) | 49 µs (49) | 45 µs (48) | 119 µs (121) |
| One chain 100,000 deep, newest first | resolve | 80 ms (87) | 91 ms (93) | 88 ms (90) | 243 ms (252) |
| 1,000 manifests of the same 60,000 files | memory | 2,168 MB | 262 MB | 8 MB | 9 MB |
| | defer | 11 s (15) | 46 s (47) | 9 s (12) | 10 s (11) |
| blobs in path order | resolve | 18 s (18) | 0.3 s (0.4) | about 2 hours | 40 s (41) |
| reversed | resolve | 9 s (9) | 0.3 s (0.3) | 25 s (33) | 31 s (31) |
| shuffled | resolve | 18 s (18) | 0.3 s (0.5) | 41 s (43) | 38 s (44) |

The two hours are an extrapolation: that run was stopped after 60 s, at 448 of 60,000 blobs. The rescan's figures per
arrival come from its first 10 s. The arrival times include the insert into the store's hash table, which is most of
the 0.8 µs.

## What we learned

**The plain watch window has a worst case, and it is the common one.** Blobs normally arrive in path order. Then the
window empties every 64 arrivals, and a manifest is loaded 938 times. A window that is spread over the whole list empties
only when about 98% of what was missing has arrived, whatever the order, so the missing count falls geometrically. It
took two loads after the first in path order and shuffled, and one reversed. This change alone is the factor of about
200 in the table. We preferred a fixed stride to a random permutation because the position is then one integer, which a
checkpoint can hold, and the store needs no randomness.

**The reverse index is not faster in total.** We expected it to win on time and lose on memory. It does resolve a hundred
times faster, but only because it did the 60 million lookups when the manifests arrived: 46 s in all, against 41 to 50 s.
It pays earlier, and the window pays when the last blobs arrive, which adds about 30 ms to the latency of each such
manifest. That is the price that we accepted. The workload also flatters the reverse index, since the manifests share
their files. With different files it needs a 33-byte key and a list for each of 60 million references, which is several
gigabytes.

**The product is 1.6 to 3.6 times slower than the prototypes on small manifests.** That is not the window. The product also
keeps two ordered maps (for pages by arrival and by id), frees its entries, and can be suspended and checkpointed at any
point. On a real hub the gate's functions are not among the costly ones: index lookups take most of the profile.

**Keys of 8 bytes.** The table of watchers is keyed by a keyed 64-bit hash, not by the reference. A notification checks
the manifest's own list of watched references, so a collision or a stale entry is harmless. That also made parent
exemptions simple, because a scan can restart without finding its notifications in the queue.

## Bounded steps

Work is queued, and `promote` does a budget of it. New manifests are scanned first, in order. Everything else is a
stack, so a new push overtakes a promotion of 100,000 manifests, where a queue would put it behind them.

Our first budget counted lookups, and it looked fine in memory (steps of 4 to 6 ms). On real hubs, pushes during the
promotion of 100,000 manifests took 130 ms at p50, against 1.3 ms idle. Publishing a manifest costs the store about 10 µs,
a step closed about 2,000 of them, and a push passes through several steps on each of two hubs. Charging 48 units for a
closure brought the p50 to 13 ms on a busier machine, where it was 3.9 ms idle.

## Checkpoints

The first plan saved only the ids and scanned again after a restart. But P3 requires the scan to finish before the node
answers, since a manifest may have closed after the checkpoint, and 1,000 full manifests take 10 s to load. So a checkpoint
holds each scan's position, its watched references and the pending notifications, and a restart loads no manifest.
Entries are shared with the snapshot and copied on write, so taking one copies a pointer for each.

That put a cost in proportion to the deferred set back into each arrival, by another route: a checkpoint came every 256,000
index entries and wrote the whole set. On a busy machine, a hub with 2,000,000 deferred manifests took 48 and 57% of the blobs a
second that it took with none. The interval is now at least half the deferred count, which makes the amortized cost constant,
and the ratio is 62 to 76% on an idle machine. The two were not measured alternately, so the gain is approximate. Writing only
the changes would remove the rest, at the price of a second log.

## Missing reports

A report follows deferred parents and baselines down to what is absent. The first version memoized each manifest's
transitive set, cut to the page size. That is ideal for a deep chain above one missing blob, and quadratic for a chain
whose links each lack their own; and the API lists whole sets, so there was no page size to cut to. The second memoizes
the graph, skips links that lack nothing of their own, and searches it from each listed manifest.

## Memory on a real hub

The gate holds about 97 MB for the memory target's load, but the hub's anonymous RSS was 420 MB with only 200 full manifests, and 126 MB
after a restart. The difference was not live data:

| Change, each added to the one before | RSS |
|---|---|
| None | 420 MB |
| glibc: a fixed `mmap` threshold of 1 MB, a trim threshold of 2 MB, no fast bins | 259 MB |
| The store's batch cache from 32 to 8 MB, and the bulk cache of replication dropped when idle | 196 MB |

glibc raises its `mmap` threshold after the first large free, so the 4 MB buffers of manifests stayed in the threads'
arenas. A threshold of 256 KB gave 229 MB by itself, but would map every full batch. The benchmark in memory had also shown
one step of 120 to 180 ms, at the moment when the set emptied. The cause was not the gate: glibc merged several hundred thousand
fast-bin chunks at once. Without fast bins the longest step was 17 ms on a loaded machine.
