# Reads that miss the page cache

## Problem

A hub's 2 TB do not fit its memory, but every benchmark had fitted. With 10 million blobs and evicted files, one manifest of 60,000 stored blobs stopped every hub at
once: for 7 to 15 s on a local disk, and for over 47 s on a model of a cloud disk (1 ms, 3,000 IOPS). All profile samples of the state machine's thread were in the gate's
scan, 87% of them in the `pread` of an index page. A restart repeated the lookups: 11.4 s and 37,785 reads. Separately, small frames were verified on one of four connection
threads, which read their delta bases one at a time.

## Options

| For references | Result |
|---|---|
| Steps of 512 lookups, not 4,096 | Warm, 250 ms became 38 ms. Cold, a step would still be 512 reads in sequence |
| Prefetch the pages during verification | Not built. It delays the stream's later batches, and does nothing for a warm scan or a later one |
| Read inline what is cached (`RWF_NOWAIT`) | Not built. It needs a system call for each mapped page, and a second path where a file system refuses it |
| **A job scans a copy of the deferred entry** | Chosen |

The first sketch had the job return a bit for each reference, which left a pass over all of them to the state machine. The watch window makes that unnecessary: the job
advances the scan itself and returns at most 64 open references. The gate looks those up again, because an arrival in between found no watcher. What the job found closed
stays closed. An entry that waits for a job watches nothing, and a restored checkpoint already scanned such entries, so the format did not change. A repair or a parent
exemption restarts the scan and voids the job's result.

The stored size selects a job, since the index has it and a checkpoint has no reference count. Closing a manifest has a higher threshold (64 KiB) than scanning it (4 KiB):
the scans of a chain run concurrently, but its closures are sequential, and each would wait for a job of its own. A checkpoint after a large scan is the durable record
of its promotion, so no new log entry was needed.

A hub verifies every frame that has a delta on a blocking thread, with one more thread for each 8 bases, up to 32. Leaves do neither: a hundred share a machine, and a
stall delays only the leaf's own agent.

## Results

The slowest push of another client, on two hubs. Development builds, three alternating runs, on a machine with a load average of about 60. Each row depends on one of the two changes.

| Concurrent work | Change | Before | After |
|---|---|---|---|
| Rename of 2,000 files among 300,000 blobs; cold, 5 ms reads | Scan jobs | 7,872, 8,082, 7,453 ms | 113, 128, 131 ms |
| Manifest of 60,000 files among 2 million blobs; warm (23 to 29 ms if it is only parsed) | Scan jobs | 262, 297, 269 ms | 42, 68, 83 ms |
| Six commits of 200 deltas; cold, 10 ms reads | Delta bases | 3,013, 2,143, 3,198 ms | 147, 378, 385 ms |

The warm delay, beyond that of parsing, was 16 to 58 ms in eight runs. Each lookup on the 32 threads took the index's read lock, so the writer could wait for a preempted one.
They now search a snapshot of the runs without a lock, and one thread looks up what they missed. Three runs then gave 7 to 16 ms, but the machine's load differed, so that gain
is not established.

## The remaining reads

The state machine still looked up small manifests' references, parents, heads and confirmations, and every frame with a delta changed threads. The thread for each 8 bases, above, is replaced by this.

| Option | Assessment |
|---|---|
| Lock the index in memory | Not built. By calculation 4 GB, and 32 s of a 125 MB/s disk at each start |
| Make every lookup of the writer resumable | Not built. Frames are published in order, so later pushes would wait anyway |
| Look up in the flush job | The same, on a serving hub. A recovering one does it ([rebuilds.md](rebuilds.md)) |
| **Make the writer's lookups first during verification, and ask `mincore` whether a read would wait** | Chosen. It decides nothing, so a race costs only time |

Types could not express "this page is cached", so the simulator enforces it: each process starts cold, and a hub's step that misses fails the run. Our reading of the code had missed several paths.
The check failed 113 of the first 2,000 seeds: 82 for pushes from HTTP, 24 for tips and landing sources, and the rest for heads, pushers and confirmations. Later sweeps found three more: the landing
leader's first tip, a head's lookup in runs older than its manifest, and a batch lookup that went through the runs in the opposite order to its preload. Then 40,000 new seeds passed. Without the preload, 10 of 100 fail.

| Change | Alone |
|---|---|
| Drop the references that a visible parent's baselines list | A cold rename of 60,000 files is acknowledged in 0.3 s, not 23.4 s (one run without it, in which filters were not pinned either) |
| Keep Bloom filters in anonymous memory | Not established. One run without it had no blocking read either, but it lasted only a minute after the start had prefetched them. It costs about 65 MB, and the store opens in 0.5 to 1.0 s |
| Remember for 2 s that a range was cached | We had taken `mincore` for free. It was 10 to 12% of a warm hub's CPU time under landings. The gain of the memo alone was not measured |
| Pacing | [disk-pacing.md](disk-pacing.md) |

A step is bounded by counts, but not to 10 ms: while a hub was rebuilt from batches of 5,000 tiny blobs, steps of 16 to 65 ms were common.
