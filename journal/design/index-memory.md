# Bounding the index's memory

## The problem

A hub pinned every run's Bloom filters and fences: 1.6 bytes an artifact, or 56 MB a day at peak. It would have passed its recommended 2 GB in about 18 days, and reached 20 GB in a year.
Reading the code showed three more things that grew alike. A start read all those pages. A merge built its whole filter in memory. And opening a merge's inputs prefetched filters that no merge reads.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Fewer bits for each key in old runs | Still linear, and each false positive is a device read |
| Partitioned filters in a new format | They are partitioned already: a probe reads one 4 KiB page |
| One LRU cache for all pages | Every probe takes a lock. A page that only this cache keeps warm leaves the page cache, so a preload would no longer prove that the writer will not wait (I13) |
| Pin each run below a fixed size | No shared state, but it uses a third of the budget on average, and has no bound while a full disk stalls merges |
| Pin nothing | 10.2 µs for an absent id against 2.2, and a push's median of 9 to 11 ms against about 5 on a cold cache |
| **Pin the newest runs that fit one budget** | Chosen. A new key probes each run once whatever its size, so the smallest runs save the most for each byte |

The budget is 192 MiB, recent data pages included, because a start reads the pinned filters: up to 1.5 s at 125 MB/s. An unpinned run's filters go through the same path as data pages, so the kernel keeps as many as the machine has room for.
The format is unchanged.

## The changes

| Change | Alone |
|---|---|
| The budget | With 32 MiB, 18 MB at 1.2 million blobs and 37 MB at 40 million, against 126 without a limit. No index has yet exceeded the real budget |
| A large merge spills its fences and filter to two unlinked files, under a checksum | 2 MiB in place of 1.6 bytes a key, by construction; not measured. Reading the output again would have cost half of the merge's I/O |
| The search of hashed keys starts at the position that the key predicts | By calculation 1 to 3 fence pages in a run of 1 TB, where bisection reads 19; not measured |
| Checkpoints come sooner while runs are unpinned, since a replayed entry costs a read in each | Not measured |
| A checkpoint loads into the page cache the filters that it is about to unpin | 16 of 300 simulator seeds broke I13 without it, and none of 2,000 with it |

**The wrong guess** was that the writer would block on lookups that filters alone had answered, and that nothing preloads. Every failure was the race with unpinning instead. The simulator now pins nothing in a third of its seeds.

## What still grows

- Each unpinned run has 1 MiB of recent pages, and there are up to three more each time that the index quadruples.
- The checkpoint lists each segment's size, and a start checks each file: about 1,000 segments a day at peak.
- A new artifact costs one read for each unpinned run whose filter page is not cached. With five such runs, 83 pushes a second need about 2,000 reads a second, by calculation. So the memory is bounded,
  but a year-old hub on a disk of 3,000 IOPS still wants its 20 GB of filters in the page cache, and its rebuild needs them there. Fewer, larger runs would divide that; they need merges of terabytes.
