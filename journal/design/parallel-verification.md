# Verifying a feed on several cores

## The problem, and how we knew

With one shared leaf on each 4-core machine, 30,000 pushes a minute passed the limit of 1 s on the handoff's p99, and 50,000 gave a p99 of 11 s. Catch-up of a
history of deltas stopped at about 5,300 pushes a second, a sixth of what hashing on one core allows.

We assumed that one core was simply too slow. Reading the path showed a second cause. A connection verified a frame as soon as it
arrived, before the state machine had staged the one in front of it. If that one held a base, verification failed part way, and the batch was
parked and verified again by a job, one batch of an origin at a time, with two thread switches. While a leaf keeps up, that is rare. Once it is
behind, it has hundreds of frames in flight and a popular file is in many of them. So falling behind made it slower.

## Options

| Option | Why not |
|---|---|
| A pool that verifies frames as they arrive | More frames in flight means more missing bases, and a pool's threads stay in every idle leaf |
| Threads within one batch only | Helps a merge, and not a backlog of small pushes; leaves the second verification |
| A graph of records, each started when its base is done | Synchronization for every 30 µs of work |
| Every record by itself, through unverified bases | Correct, since each hash covers its chain, but the choice of local copies depends on the order |
| **Verify the frames that have arrived as one group, divided by file** | Chosen |

These were compared on paper.

## The design

- After a batch of deltas, a connection waits until its earlier frames are staged, and then takes the frames that it can read without
  waiting, up to 512 KiB, or 16 MiB decoded. It never waits for more, so a group is one frame while the node keeps up.
- A record joins the task of its base, if that is earlier in the group. A task is then the versions of one file, across batches, and
  is verified in order. Tasks share nothing, and the longest starts first.
- A group of up to 1.5 MiB decoded runs in the connection's task, with no thread switch. A larger one gets a scoped thread for every 2 MiB,
  up to 8, which end with it. The same goes for one large push on a hub, or one large commit.
- A batch may borrow a base from one that is then refused, or parked. It lists those bases, and is verified again alone if one is absent
  when its turn comes. The writer checks every base once more (I2).

Results are delivered in order, so a small batch waits for a merge in its group: at most the group's 16 MiB and one batch, on all cores.
Letting it overtake would help only across origins, and a manifest that descends from the merge would be deferred.

Threads are not free. At one for every 1 MiB, with 32 batches in a group, verification took 438 and 447 µs of CPU time a push against 346 and 372
on one thread. We suspect that each new thread faults in a stack, an arena and zstd's contexts. So the step is 2 MiB, which a passive leaf on
a shared machine seldom reaches.

## What it gained

| Three alternating runs | Before | One thread | Four threads |
|---|---|---|---|
| `feed_replay` of diverged agents (267 KB a push), groups of 64, busy machine: elapsed µs a push | 379, 372, 385 (CPU time) | 311, 273, 396 | 124, 111, 147 |
| the same in CPU time | | | 360, 387, 474 |
| Short chains (80 KB a push), groups of 64, idle machine, 4 cores: elapsed µs | | 158, 110, 94 | 93, 90, 65 |

The second history gains less because its groups decode to 5 MB, which is two threads.

| `catch-up edits`, 10,000 pushes, idle machine | Before | After |
|---|---|---|
| An empty hub serves after, seconds | 1.73, 1.75, 1.78 | 0.78, 0.83, 0.76 |
| The same, killed half way | 2.43, 1.97, 2.11 | 0.95, 1.05, 0.95 |
| A clone | 1.28, 1.47, 1.61 | 0.76, 0.59, 0.49 |

Those figures include composed deltas ([leaf-feed-cost.md](leaf-feed-cost.md)); grouping was not measured without them. One machine cannot
generate 50,000 diverging pushes a minute, so only a run on many shows whether this meets that target.

**Not built:** a parked batch, whose base comes from another connection, is still verified again one at a time. And a connection does not read
while it verifies, which limits the catch-up of whole blobs.

## One parallel map for three callers

Verification, merges and the working tree had each grown a pool of scoped threads, with its own reading of the core count. The mechanism was the same:
claim the next item, go on if a thread cannot start, pass a panic on. It is now `weir_os::threads`. What differs is how many threads an input justifies,
and that stays with each caller:

| Caller | An item | Threads | Why not another's rule |
|---|---|---|---|
| Verification | The versions of one file, longest first | One for every 2 MiB decoded | The work is known beforehand, and the store may not read a clock |
| Merge | One line merge | One for every 2 files | Items are few and long, so a sample of one would be much of the work |
| Working tree | A run of adjacent paths | From the time of the first 200 µs | An item is a cached `lstat` or a large file, and nothing says which |

rayon's pool keeps its threads in an idle leaf, and a pool built for each call starts all its threads without using the caller's. It was not measured.
The map is in a crate of its own because the working tree does not depend on the store, and `weir-format` does no I/O.

Old and new alternately, without LTO, on a busy machine (load average 20 to 50). The new build also lacks the index's interpolation search.

| | Before | After |
|---|---|---|
| First commit of 15,000 files on tmpfs, ms | 372, 384, 916 | 359, 320, 696 |
| Commit of 5 files, p50 ms | 13.1, 9.7, 21.0 | 9.8, 8.5, 14.1 |
| Checkout of 615 files, p50 ms | 25, 39, 42 | 27, 22, 60 |
| `merge`, p50 ms | 8.2, 9.3, 12.0 | 8.3, 7.0, 12.6 |
| `history divergence` (commit `20273dc`), mean CPU ms of a merge; the digests are equal | 21.3, 20.5, 20.7 | 20.1, 20.1, 19.4 |
| `feed_replay` on 4 threads, µs a push, elapsed: mean (range) of 20 | 49.4 (40 to 68) | 49.4 (41 to 64) |
| The same in CPU time | 162 (142 to 177) | 162 (142 to 181) |

The last two rows are the quietest of five series. In the other four, which ranged up to 113 µs, the new code's median elapsed time was 4 to 12% higher, and its
CPU time within 3%. We suspected the vector into which the tasks' results are copied, which grew by doubling, and now allocate it once. One of those four series
came after that change, so it is not shown to be the cause, and a few percent on a saturated machine cannot be excluded.
