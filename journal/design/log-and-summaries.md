# The log, and a summary written after each fsync

## The problem

Three requirements meet at the end of the log.

1. Recovery must tell a torn write, which it may drop, from damage to durable data, which it must not (I5). Both look
   like a last frame with a wrong checksum.
2. A damaged manifest must still count for closure. Otherwise one flipped bit and an index rebuild hide every descendant.
3. A push may cost one fsync, and a restart may not read the blobs.

## Options

These were compared on paper. Sizes are for the benchmark store of 10 million manifests, which is nearly all metadata.

| Option | Proves the last frame durable | Survives a zeroed 4 KiB block | Cost |
|---|---|---|---|
| A summary at the end of each segment | No | Only in sealed segments | The active segment, which a restart replays, has no second copy |
| A summary inside each frame, and a copy in another file | Yes | Yes, even after a power loss | Three copies of each manifest: an estimated 21 GB against 15 (which came out at 13.6) |
| Each frame's summary right after it, in the log | Yes | No: a small frame and its summary share the block | One file; a rebuild seeks through all the blobs |
| Logging promotions instead of references | Only one flush later | Depends on where it is | A second kind of truth that the gate must agree with |
| **A summary in its own file, written after the fsync** | **Yes** | **Yes** | One more buffered write for each flush |

The last one was chosen because one write does three jobs. Its existence proves that the fsync returned. It is the second
copy. And it is all that a replay or a rebuild reads, so at 2 TB neither touches the blobs.

The summary is the frame with blob content left out, and is a pure function of it. So either file can be checked against
the other, the scrub rewrites a damaged summary in place, and a flush is published by parsing its own summary, with the
same code as a replay. Keeping only a manifest's references would have saved little, since they are most of its bytes.
Keeping the whole record also lets a node serve a damaged manifest before any peer answers.

**What it gives up.** The summary is not synced on the push path. If a power loss drops it and the same frame is also
damaged, the frame is lost. Recovery reports that and ends the version vector at the gap, and peers send it again. A
second fsync for every flush would close the window, and double the cost of an acknowledgement.

## A failed fsync

Linux marks the pages of a failed fsync clean and keeps them, so a later read and a later fsync both succeed although the
device has nothing. Reading around the page cache would detect that, but then has to drop the frame. Instead, recovery
writes the last frame again and fsyncs it, which is right whatever happened before. Only a frame with neither a summary
nor a successor needs it, so a restart costs at most one fsync for each segment that it replays.

A summary file has the same problem, and is derived data, so its pages are evicted after the failure and the next replay writes them again. Both
fixes had only the simulator as a test, and the first one's planted bug failed 1 seed in 1,000. `tests/store/io_errors.rs` now fails every fsync of a
workload in turn, restarts, and requires the log files alone, and then the summaries alone, to hold every batch as the device has them. It fails
without either fix. Listing every fsync for it showed one that lacked the eviction: recovery's, after it truncates a summary.

## A full disk

Dropping the staged batches would be simplest, but peers may already hold their sequence numbers. So the same frame is
retried at the same offset. Its bytes are identical, so a partial earlier attempt is harmless.

**A restart on a full disk published frames that had no summary.** Recovery skipped a summary that did not fit and left it to
the scrub, so the log was the only copy, and the simulator hid visible manifests with one flipped bit (P3). There are two ways
into that state, and recovery cannot tell them apart: the summary did not fit when the frame was flushed, and nothing was
visible yet; or a power loss dropped it, everything was visible, and the disk has filled since.

| Option | Why not |
|---|---|
| Do not publish such a frame | Breaks P3 in the second case |
| Refuse to open | A leaf on a full disk could no longer be read |
| Keep the summary in memory and retry | A flipped bit and another restart before there is space still lose it |
| A ballast file that recovery removes | Another process can take the space first |
| Extend the summary file with zeros | Writes every summary twice, and a replay must search the zeros |
| **Reserve the summary's blocks before the frame is written** | Chosen |

The reservation is `fallocate` with `FALLOC_FL_KEEP_SIZE`, so the file's bytes and size are as before and the format is unchanged.
It must be durable, which costs an fsync: in the background for a pre-written segment, and otherwise at a process's first flush and
whenever the reservation doubles. The unused rest is released when the segment ends. A copy-on-write file system may not keep such a
reservation, and there the scrub still writes the summary later. Two tests restart on a full disk, after a refused flush and after a
power loss at every write, then zero every log file and expect the same visible set. Both fail without the reservation.

## Do the tests detect bugs?

The store's tests crash at every write and fsync (and again during the recovery), fail writes and fsyncs, fill the disk,
flip bits throughout every file, and interleave jobs at random. All 25 passed on their first run, which proved nothing
about them, so 13 bugs were planted, one at a time.

| Planted bug | Tests that failed |
|---|---|
| No fsync of the log | 5 |
| The summary is written before the fsync | 3 |
| No directory sync for a new segment | 4 |
| The recovered last frame is not fsynced | 3 |
| It is fsynced, but not written again | 1 (the failed-fsync test) |
| Recovery stops at the first unreadable frame | 4 |
| Summaries are not synced at a checkpoint | 1 |
| A run is not synced | 3 |
| Index pages are not checked | 2 |
| A delta replaces a stored record | 5 |
| The deferred set is not restored | 6 |
| A torn tail is not truncated | **0**, then 2 |
| Merged runs are removed before the next checkpoint | **0**, then 4 |

The last two survived because recovery hid them: a missing run only causes a rebuild, which is correct, and takes minutes
at scale. The crash tests now also assert that no crash costs a rebuild and that a second recovery finds no torn tail.

CI runs 100 seeds of the interleaving test; 10,000 passed once (`WEIR_STORE_SEED_COUNT`). The simulator found one bug that
these tests missed: a transient read error during a replay left a manifest deferred that
had been visible. Opening now fails instead.

It also found that the scrub passed silently over a frame that both files had lost before a checkpoint, so the hub went on
counting as a copy of artifacts that it no longer had. Rebuilding the index would fetch the batches again, but hides
manifests until it has. So the scrub scans the index for the lost range, has those artifacts repaired by id, and logs the
batches that it cannot forward.

## Removed

A consistent online copy of the log (commit "Implement the store: log, summaries, index, recovery and visible index") went
unused, because a backup is simply a full leaf.
