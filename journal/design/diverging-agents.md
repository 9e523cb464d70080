# Merges and checkouts of diverging agents

## Problem

The handoff benchmark's agents drift apart, and its p99 passed 1 s around second 70. Merges took 320 ms at p99, and at 50,000 pushes
a minute their new blobs were most of every replica's work.

A run of real processes on a shared machine was too noisy to profile, and no two runs have the same history. So `history divergence` (in commit `20273dc`, as is `--topology`) replays
the same 800 agents in one process, with CPU times and a digest of every manifest id. Its checkouts grow as on the real machines: 500 files at
7,500 pushes, which is second 90. **The digest was the same before and after every change below.**

## Wrong guesses

I expected the merge-base search and the recursive bases to dominate. The first profile of a merge said otherwise:

| Part | Share |
|---|---|
| Line merges | 39%, of which the diff algorithm is 4%. The rest split and hashed lines, the base's twice |
| Tree diffs and lookups | 25%, with 17% in binary searches of the full manifest |
| Reading blobs | 13% |
| Encoding the results | 5% |
| Merge-base search | 3% |

Up to second 90 a merge has 1.5 two-way nodes on average, so most have no virtual base at all.

## What each change gains

Each row is the final code with that one change taken out, at pushes 5,001 to 7,500, in ms of CPU. The builds ran at the same time on a busy
machine, once; differences under 15% are noise.

| Without | Merge | Manifest | Checkout's diff | Checkout's reads |
|---|---|---|---|---|
| Nothing | 9.8 | 1.0 | 1.1 | 10.2 |
| Hashing the base's lines once, and comparing the sides with it as bytes | **15.1** | 1.1 | 1.2 | 11.1 |
| A hash table on each manifest, built after one search for 16 entries | **13.7** | **1.6** | **2.0** | 12.1 |
| Serving a whole blob from the cache of delta bases | 11.9 | 1.1 | 1.3 | **15.4** |
| Keeping a merge's inputs | 9.8 | 0.9 | 1.1 | 9.9 |

- The line merge still gives imara-diff the whole token sequences. Trimming common lines first would change where a hunk can slide to, and so some results.
- Keeping the inputs gains nothing here. With 96 agents, where bases are deep, it took 27 to 29 ms to 19 to 23.
- **The cache of delta bases** was 6 MB, for the sake of an idle leaf's target of 16 MB, while a checkout touches 25 MB. At pushes 7,501 to 10,000 its reads
  took 53 ms with 6 MB, 32 with 64 MB and 29 with 128 MB. So the daemon has 64 MB while commands arrive, and 6 MB from 30 s after the last.
- **`openat2`** for several directory levels at once, with the presence check moved into the plan's pass and the whole-blob row above: 150 to 154 ms of
  the daemon's CPU for 1,120 files became 135 to 145. I did not separate the three.
- The line merges of a virtual base now run in parallel, one node at a time. That changes no CPU time, and I did not measure its wall time by itself.

## Conflict markers were replicated

A conflicted merge stored each file with its markers, so that recovery could rewrite it. No commit ever named those blobs, and 3,000 leaves verified and
kept them. Their records, which are deltas, now stay in the working tree's journal for as long as a transition may need them. At pushes 7,501 to 10,000 a
merge sends 46 blobs instead of 66, and 18 KB of deltas instead of 36. The content that a receiver must rebuild falls only by 13%, from 2.1 to 1.8 MB,
since the small files are the ones that conflict.

The rest cannot go: each is a new version that no parent has. The manifest is already a delta on the closer parent. Recomputing the merge during recovery
would have needed no records, but ties a crash's repair to the merge algorithm of whichever version runs next.

## Threads made the tail

With all of that, real processes were *worse* than before. Three runs at the same time on the busy machine (`handoff --files 5000 --hubs 2 --leaves 24
--agents 24 --topology worktrees --rate 2000 --duration 35`), in ms:

| | Handoff p50 / p99 | Checkout's journal sync, p99 | Commit's scan, p50 / p99 |
|---|---|---|---|
| Release 0.1.0 | 39 / 278 | 81 | 0.1 / 1.1 |
| The changes above, and the new watcher | 43 / 625 | 171 | 5.6 / 157 |
| And threads only for measured work | 38 / 176 | 24 | 3.2 / 29 |

The thread count came from the item count: 16 threads for a thousand `stat` calls, and several times in each command. Starting and ending them was a sixth of the
daemon's profile (which `perf` inflates), and a scope returns only when its last thread has been scheduled, even if the caller has done all the work. Now the caller works alone for
200 µs and starts one thread for each millisecond that seems to remain.

The scan's 3 ms remain, and they come from my own suggestion. Watching each file again after a checkout was 22% of its CPU time, so a recently written file now stays
unwatched, and each scan examines it ([finding-changes.md](finding-changes.md)).

## Not built: a cache of virtual bases

A merge's cost does grow with the history once the agents have mixed, since the popular files differ at every level of the recursion. I counted how many line merges a
cache of unlimited size would have saved:

| Agents, pushes | Line merges in a merge | New blobs | Saved by a cache for each agent | For each machine of 8 | For all |
|---|---|---|---|---|---|
| 800, 7,500 | 28 | 22 | 0% | 0.4% | 13% |
| 96, 1,800 | 72 | 13 | 8% | 25% | 63% |
| 96, 3,000 | 315 | 19 | 24% | 52% | 80% |

A leaf sees too few of the merges. Even the best real case halves a cost that doubles every 600 pushes, and at 800 agents it saves nothing. What bounds the growth is the recursion
budget ([merges.md](merges.md)), and lowering that changes results. **So the growth remains.**

## What is left

Over three runs beside the first release, a merge at pushes 7,501 to 10,000 went from 57, 85 and 68 ms to 37, 38 and 50, and a checkout's reads from 37, 57 and 45 to 24, 24
and 30. A checkout of 1,120 files went from 130 to 148 ms of the daemon's CPU to 104 to 111. Landings on five to ten concurrent heads gained little (30 ms before and after, and 180
to 160 at a longer delay); I did not profile those.

A merge's profile is flat: 37% line merges, 19% reads, 19% tree diffs, 5% encoding. A checkout costs about 100 µs a file against a roofline of 50. Reading and hashing the
blob is about 20, and most of the rest is system calls and the watcher's handling of our own writes.
