# Making background work yield the disk

## Problem

With every read off the state machine's thread, pushes still shared the device's queue. On disks throttled to 3,000 IOPS and 125 MB/s, a clone beside 83 cold edits a second
took the others' p99 to 873 ms. docs/performance/cold-disks.md has the method.

## Options

| Option | Result |
|---|---|
| `ioprio_set` | Not built. It orders a scheduler's queue, and a cloud disk's limit is enforced elsewhere |
| A limit on concurrent reads | Not built, after one measurement. A single reader of this disk had a median of 0.09 ms and a p99.8 of 70 to 77 ms: it spends each 100 ms interval's budget in 30 ms, and then everything waits |
| A configured rate | Not built. No default is right for both a cloud disk and NVMe |
| **A rate that is probed, as a congestion window is** | Chosen |

The reads are their own probes: one that is queued for over 5 ms lowers the rate by its share of the interval. Call sites need no classification, since each job's first 32 misses
are free and the rest are paced. Only clones, catch-ups, merges and the scrub are marked as lower still.

## What it gained alone

One run without pacing, between two with it. Reads took 0.1 ms.

| | With | Without | With |
|---|---|---|---|
| Others' p99 beside a scan of 60,000 cold references | 9.9 ms | 149 ms | 14.6 ms |
| That scan | 22.1 s | 20.0 s | 24.0 s |
| Others' p99 beside cold edits and a clone | 9.0 ms | 873 ms | 21.0 ms |
| That clone | 49 s | 53 s | 60 s |

## Wrong guesses

- **The rate first rose whenever it had delayed a read.** A rebuild reads in bursts of 8 MiB, which fit one interval's budget and never stall, so nothing checked that growth. It now rises only
  after an interval that used 90% of it. The others' p99 in the first three windows of a rebuild went from 45, 30 and 29 ms to 22, 22 and 20. That is one run each, the first window of the
  earlier one overlapped a clone, and the memo of `mincore` came in the same commit.
- **A peer's batches were paced like any verification.** Its later pushes wait behind them. Beside six commits of 200 cold deltas, another push took 620 ms, against 147 to 385 before pacing. They are now never delayed.
- **The kernel's readahead was 8 MiB** on these machines, which is 67 ms of the disk. So a miss is loaded with `POSIX_FADV_WILLNEED`, which starts none, and the store reads ahead 256 KiB itself.

## Open

A host that delays reads for its own reasons lowers the rate too, to 16 MB/s at worst. Two of three rebuilds on busy hosts ran at 40 and 61 MB/s. We did not establish whether this rate or
the bulk lane's was the limit, since neither is exported.
