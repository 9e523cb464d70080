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

The cost of a thread switch for each small frame of deltas is not measured. The small-push benchmark sends no deltas, and its throughput varied twofold between runs of either version.

The state machine still does some reads itself. docs/storage.md lists them.
