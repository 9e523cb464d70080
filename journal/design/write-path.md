# The store's write path

## The problem

One hub must make 200,000 small blobs a second durable, and 200 MB/s. The first version reached 180,000 to 250,000 blobs
of 100 bytes a second on a busy machine, with its writer thread occupied for three quarters of the time. That thread also
runs the hub's state machine, so its time limits the push rate too.

Hashing runs on the connections' threads, and encoding, checksums and the fsync on the flush thread. What remains on the
writer is the index and the gate. Its profile was cache misses: 22% in B-tree searches and their key comparisons.

## Each change by itself

Wall times on the busy machine varied twofold for one binary, so these are the writer's CPU times, in alternating runs.

| Change | Measure | Before | After |
|---|---|---|---|
| Hash tables in the memtable for the tables keyed by id; a checkpoint sorts them in the background | CPU seconds for 2 million blobs | 4.88, 4.73, 5.00 | 3.35, 3.68, 3.35 |
| foldhash instead of SipHash in the other maps | The same | 3.35, 3.68, 3.35 | 3.21, 3.47, 3.37: within noise |
| One lock for 256 records instead of four for each, together with reusing the frame buffer | State machine seconds on the busiest of 3 hubs, 30,000 small pushes | 1.84, 1.98, 1.78 | 1.67, 1.74, 1.90 |

I expected more of the lock batching, since verifying threads take the same locks. Measured alone it was within noise, and it was later removed. What
is left is mostly two cache misses for each memtable lookup, on the control byte and on the key.

Tried on the hub and not adopted, by the last measure: the state machine on a thread of its own (1.59, 1.62, 1.70), mimalloc
(1.45, 1.63, 1.62; it would also apply to thousands of small leaves), and huge pages for the heap (no change).

## Pre-written segments

An `fdatasync` that changes no size and allocates no block skips the journal. On a quiet machine, a flush of 1.5 KB took
173, 204 and 139 µs into zeros, against 259, 288 and 203 µs into a growing file. That is a third less, not the half to
three quarters that a bare `fdatasync` loop had suggested, and the p99 hardly moved (339 to 400 µs against 334 to 440).
Zeros double the bytes written, so they are written only while the mean frame is under 64 KiB, and segments start small and
double, so that an idle leaf has none.

The first version wrote zeros 512 KiB at a time, and the kernel then charged **446 KB** of writes to each 1.5 KB flush: the
page cache kept each piece as one folio, and a flush dirtied all of it. Writing zeros a page at a time cut that to 9 KB.
Latency did not change (204 and 229 µs against 205 and 247), so the device was probably never sent the excess. The change
stays because dirty-page throttling and I/O quotas use that figure.

## A wrong suspect

Ingest of 2 KiB blobs once stopped at 125 MB/s, with 30% of the CPU in the kernel's page zeroing. I suspected the frame
buffer. It was the virtual machine's first touch of its own memory: `dd` ran at 192 MB/s and then at 627 MB/s, and the
unchanged binary at 347 MB/s.
