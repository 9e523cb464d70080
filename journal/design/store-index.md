# The index: checksummed sorted runs

## The problem

A hub must find any of 50 million artifacts, restart in 2 s and stay under 1 GB. A hundred idle leaves must fit on one
machine, and the simulator must run the same code on a simulated disk. A wrong "absent" would hide a visible manifest, so
damage to the index has to be detected too.

## Why not a library

An earlier comparison loaded 40 million keys into each candidate.

| | Sorted runs | fjall, filters pinned | RocksDB | LMDB (20 M keys) | redb (14 M keys) |
|---|---|---|---|---|---|
| Inserts a second | 1.8 M | 480 k | 790 k | 42 k | 33 k |
| Hit, µs | 1.1 | 18 | 16 | 4.1 | 5.2 |
| Open after a crash, ms | 0.2 | 1,200 | 1,900 | 0.2 | 2,400 |

Each library also brings its own write-ahead log, or its own threads and file access, where the artifact log already is
the write-ahead log. The prototype had no checksums, no recovery and one table; the rest of this entry is what those took.

## Decisions

**One run file holds every table.** Heads, the timeline and locations must describe one visible set. With one memtable and
one file, they are consistent by construction, and a checkpoint costs the same few fsyncs however many tables there are.
The price is that merges rewrite the timeline, which is append-only and would not need it.

**Pages are checked on first use.** A checksum over the file would cost a read of 4 GB at each start, and one on every
lookup would touch 64 cache lines instead of about 8. One bit for each page records that it was checked.

**Deletions cancel instead of accumulating.** Every commit deletes its parent's head. With ordinary tombstones, listing a
branch's one head would skip one tombstone for each commit since the last full merge. But a head's insertions and deletions
strictly alternate and its value never changes, so any two consecutive writes cancel, in the memtable and in every merge.
My first rule, that only a deletion cancels an older insertion, was wrong on paper: a scoped leaf may insert a head again,
and insert, delete, insert, delete merged in the wrong grouping would bring the first one back.

**No index of paths.** I planned one from a path and its new content to the manifests that introduced it. A skip delta
lists paths that its own commit did not change, so filling it needs a tree diff for every manifest, and a query would still
need an ancestry test. Skip deltas turned out to be that index already ([baselines.md](baselines.md)).

## Readahead on a cold cache

With the kernel's default advice, each fault on a run read 8 MiB around it. I expected `MADV_RANDOM` to win outright. It
did not. One million manifests, a 399 MB index, page cache evicted, three alternating runs on a busy machine:

| | Default readahead | `MADV_RANDOM`, with filters and fences prefetched |
|---|---|---|
| Read while opening | 379 MB | 20 MB |
| Open, ms | 419, 491, 477 | 1,093, 451, 335 |
| Timeline page, p50 / p99, ms | 0.04 / 3.3 to 5.6 | 0.3 to 0.6 / 1.1 to 1.5 |
| 60,000 random blobs, s | 5.9, 5.4, 4.0 | 11.1, 7.1, 6.6 |

Readahead makes the later queries faster only because opening has already read the whole index. That cost grows with the
repository (4 GB at full size, or 40 s on a 100 MB/s disk), and the restart must not. So data pages are read on demand.
Merges map their inputs a second time with sequential advice. Warming the whole index in the background would recover the
difference on a fast disk, and would compete with the log's fsyncs on a slow one; it is not built.

## Unreadable pages

A device error or a truncation under a memory map is `SIGBUS`. A truncated run was rebuilt at the next start, but a bad sector
in the middle of one was not: the start read only the last page, so every process died at the same lookup, until someone deleted `checkpoint`.

| Option | Verdict |
|---|---|
| A signal handler maps zeros over the page and continues | The lookup in progress would read zeros from a page that was verified, and could answer "absent" |
| A signal handler deletes `checkpoint` | Process-wide state and unsafe code in a library, and every error still costs the process |
| `pread` for every lookup | A system call for each run's filter, where a mapped probe is one cache miss |
| **`pread` of one byte before a page's first use** | It returns the error that the fault would have raised, and the store handles it as it does a bad checksum |

The cost is one system call for each page and process. A page that was used, evicted and then fails still raises the signal, but only
once: for the next process it is a first use. The test truncates real files, which takes the same path in the kernel; no test has a failing device.
Runs have since [stopped being mapped](../bugs/replication/unreadable-index-page-ends-process.md).

## What did not help

Probing the Bloom filters of all runs without branches before using any result should overlap their cache misses. On 12
million keys in 8 runs, the writer's CPU time for 600,000 new blobs went from 1.57, 1.59 and 1.51 s to 1.62, 1.65 and
1.56 s. It was reverted: it gives up the early exit, and branch prediction probably overlapped the misses already.

## A scan that copied too much

A scan copies its part of the memtable, so that it holds no lock while it reads runs. For a page of heads that was every
head changed since the checkpoint. Stopping the copy at one page of live entries cut the page from 135 to 219 µs to 33 to
53 µs, and bounds how long the writer waits.
