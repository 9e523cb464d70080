# 0.6.0 beside 0.5.0

## The problem

Most performance pages still had figures of 0.1.0 to 0.4.0, so nobody knew what this release's work on the handoff had cost elsewhere.

## Method

0.5.0 (`f3860ee7`) and this release ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Both were built without LTO, with 16 codegen units. Every run is listed, in order.
The commands are those of [the performance pages](../../docs/performance.md#other-pages), mostly at a fraction of the default sizes. Each series had another machine, so only cells of one row compare.

- **Series A** (`db053195`) ran eight sequences of benchmarks at once, on disjoint cores. One had the disk, and the others tmpfs. They shared caches and memory bandwidth, and a slower benchmark shifted its successors beside other neighbours.
- **Series B** (`382eea8e`) ran one benchmark at a time, on the disk. In the first pair of runs the virtual CPUs waited 264 and 136 s for the host, and at most 10 s in the others.

Both predate [outlines on hubs](outlines-on-hubs.md). Each release ran its own `weir-bench`, except for HTTP, ageing, floods, small pushes and landings, where today's drove both.

## The regressions

**1. Every command that moves `HEAD` waits for `.git`.** 0.5.0 did that only in a tree in which git had run, and these benchmarks never run it. A handoff ends with `git status`, so this release always does that work within the command.
A caller that never runs git pays for it and gains nothing, unless it clones with `--no-git`.
In a tree of one file the stage `git` took 19 to 47 ms on a busy machine, so most of it is a fixed cost.

| Series A, ms | 0.5.0 | 0.6.0 |
|---|---|---|
| Two-file handoff, socket API, p50 | 9.7, 9.4, 10.4 | 38, 38, 34 |
| The same, p99 | 12.2, 14.1, 14.2 | 107, 96, 107 |
| The same, command line, p50 | 21, 21, 22 | 51, 51, 46 |
| One file: `commit` | 12.2, 13.6, 14.2 | 30, 28, 27 |
| One file: `commit --push`, which lands | 17.1, 18.3, 18.9 | 59, 56, 53 |
| One file: `clone --no-checkout` | 66, 90, 69 | 111, 113, 103 |
| 60,000 files: `commit` | 22, 16.9, 15.1 | 35, 36, 33 |
| `pull` and `checkout` | 16.8, 15.8, 17 | 45, 43, 41 |
| `merge` | 14.8, 15.4, 14.5 | 33, 34, 31 |
| `checkout` of another branch | 31, 32, 30 | 62, 70, 63 |
| First commit | 2,993, 2,421, 2,100 | 4,677, 4,513, 3,895 |
| Shallow `clone` | 2,525, 1,642, 1,820 | 2,605, 2,520, 2,387 |
| Full `clone` | 3,494, 3,160, 3,210 | 4,534, 4,340, 3,865 |
| Aged, on tmpfs: `pull` | 3.1, 3.0, 3.1 | 4.1, 3.9, 3.7 |
| `checkout` | 4.8, 4.2, 5.3 | 16, 15.8, 15.8 |
| `pull` and `merge --push` | 8.7, 8.9, 8.7 | 21, 21, 18.7 |
| `land` | 14.5, 12, 13.2 | 27, 30, 28 |
| Flask, on tmpfs: `cherry-pick`, full leaf | 10, 9, 10 | 21, 21, 21 |
| `revert`, full leaf | 17, 19, 20 | 33, 31, 33 |

We guessed that the first commit had also become slower at reading files, since its stage `tree_read` took 2.4 s against 0.9 on a busy machine. With `--no-git` the two releases' profiles had the same functions in the same shares.

**2. Every checkout of a plain tree read the mount table.** The two-file handoff was slower with `--no-git` too: 7.3, 8.6, 10.4 ms against 13.5, 11.8, 11.8 in series B. The stage `tree_masks` took 2.2 to 3.5 ms for one file, on a host with 209 mounts.
Commit `dbd1a4ec` had replaced a `statx` of each changed directory with one reading of the table, which halved a large mounted checkout.

| Option | Verdict |
|---|---|
| Cache the table until poll(2) reports a change, as a mounted tree does | Wrong in a plain tree: renaming a directory moves the mounts below it without an event |
| `statx` for every update of a plain tree | A checkout of 4,800 files would examine 3,000 directories |
| **`statx` for at most 64 paths of a plain tree** | Chosen. Both ways ask the same question of the same directories |


**After that fix, and after the update of `.git` was made cheaper,** the quiet machine was not available. These are medians of 60 two-file handoffs through the socket API, in ms, in three alternated runs on two reserved cores
of a busy machine with about 280 mounts, on tmpfs. The last column has no LTO, unlike the second, and its second run was disturbed (p99 up to 203 ms). Only the mount table's fix applies to the first row.

| Trees | 0.5.0 | `b3ee75b0` | `1511253a` |
|---|---|---|---|
| `--no-git` | 5.8, 5.1, 5.7 | 11.2, 9.5, 8.5 | 7.0, 15.6, 7.9 |
| With a `.git` in which git has never run | 6.5, 5.1, 6.2 | 26, 29, 27 | 22, 26, 25 |
| With one in which `git status` has run, so that both releases update it | 19, 19, 20 | 29, 30, 28 | 23, 26, 23 |

So the fix gains 0.6 and 4.2 ms in two runs, and loses in the disturbed one. The last row compares equal work, and is still 3 to 7 ms slower than 0.5.0. On the busy disk five of nine runs of that row timed out, so they show nothing.
The stage `git` of a one-file commit still takes 5 to 13 ms on tmpfs, where an fsync is free. The update waits for the file system's coarse clock to advance, and the command makes about 220 `openat` and 320 `statx` calls. Their shares were not measured.

**3. Smaller ones, which remain.** None was profiled.

| Series A, or B for landings | 0.5.0 | 0.6.0 |
|---|---|---|
| An idle leaf: RSS, KiB | 24,000, 24,800, 24,200 | 32,000, 32,300, 31,600 |
| Its anonymous memory, KiB | 3,224, 3,908, 3,236 | 4,940, 4,852, 4,552 |
| Its threads; the new ones serve git's hook and `.git` | 5, 5, 5 | 7, 7, 7 |
| Its CPU, % of a core | 0.189, 0.185, 0.20 | 0.21, 0.22, 0.21 |
| One file: `status`, ms | 5.4, 6.5, 6.7 | 7.2, 6.8, 7.8 |
| Encoding a commit's deltas, µs | 194, 185, 196 | 209, 215, 229 |
| Verifying them, µs | 169, 162, 173 | 186, 189, 200 |
| A hub with 100 followers, cores | 0.127, 0.131, 0.134 | 0.144, 0.135, 0.135 |
| A hub with 200,000 deferred manifests, MB | 171, 172, 176 | 179, 180, 183 |
| A store of 500,000 manifests after its queries, MB | 40, 37 | 45, 44, 48 |
| Its merge base 1,000 manifests back, µs | 3,791, 3,659 | 4,086, 3,958, 4,618 |
| `git export` of Flask to a repository, ms | 13,700, 13,300, 13,200 | 13,700, 14,100, 13,900 |
| A follower's CPU for a landed task, µs | 1,240, 1,129, 1,199 | 1,370, 1,259, 1,263 |

## Landings

| Series B, on 12 cores | 0.5.0 | 0.6.0 |
|---|---|---|
| Landed a second, of 2,160 offered for 10 s | 676, 1,054, 915 | 1,179, 1,392, 1,388 |
| p50, ms | 6,230, 2,788, 4,031 | 258, 195, 189 |
| The leader's CPU for a task, µs | 3,661, 3,184, 3,546 | 2,917, 2,632, 2,633 |
| Landed a second, of 2,160 for 60 s | Not run | 1,176, 1,138, 1,158 |
| Of 4,320 for 60 s | Not run | 1,083, 1,031, 1,008 |

The landing code of `ed836846` had landed 1,568 to 1,765 a second in runs of 10 s on another machine. The two were not alternated.
At twice the load this release keeps 92, 91, 87% of its rate, so one run of three misses the target of 90%.

**0.4.0 (`c3cb4a4`) finished none of its three runs of 60 s** at 2,160 a second: its leader had more than 32,768 unanswered landings, which fails its benchmark. It ran its own driver, since it does not start under today's.
Today's waits 2 s after the set-up, and drops the tasks that a hub refuses.

## Better

| Series A | 0.5.0 | 0.6.0 |
|---|---|---|
| Handoffs completed with hubs capped at 60% of their CPU time, % | 10.7, 14.9, 13.1 | 75, 79, 78 |
| `status` without a daemon, 60,000 files, ms | 215, 322, 269 | 77, 79, 81 |
| `commit` without a daemon, one file, ms | 78, 100, 90 | 58, 57, 49 |
| A scoped clone, ms | 1,192, 1,017, 799 | 747, 697, 719 |
| A new TLS connection, ms | 2.8, 2.8, 2.9 | 1.5, 1.4, 1.4 |
| HTTP: pushing 20,000 files, ms | 3,104, 3,598, 3,675 | 2,980, 3,076, 3,089 |
| Their full manifest, ms | 132, 120, 136 | 94, 84, 93 |
| A page of deferred manifests, ms | 30, 31, 30 | 26, 24, 25 |
| Aged: `log --limit 10`, ms | 6.5, 6.4, 6.4 | 4.3, 4.5, 4.1 |
| Flask: `merge-base` on a scoped leaf, ms | 41, 41, 43 | 35, 31, 32 |

The first row has 200 scoped leaves and [that method](overload.md#the-problem). Its target is 70%.

## Within the runs' spread, or a few percent apart

| Series A, or B for the first six | 0.5.0 | 0.6.0 |
|---|---|---|
| A lone small push, p50, ms | 2.4, 2.6, 3.2 | 3.3, 2.9, 3.0 |
| At 16,000 a second, p99, ms | 945, 125, 214 | 1,407, 131, 150 |
| Acknowledged a second, of 32,000 | 14,000, 15,900, 13,000 | 12,000, 12,700, 14,700 |
| Tip log, 3 hubs, p50, ms | 0.51, 0.54, 0.81 | 0.96, 0.62, 0.74 |
| 12 hubs, p50, ms | 1.4, 1.4, 2.1 | 2.8, 2.0, 1.7 |
| 12 hubs, p99, ms; worse in every pair | 3.3, 2.7, 3.8 | 5.7, 4.0, 5.8 |
| `status`, 60,000 files, ms | 13.1, 9.2, 9.2 | 9.7, 11, 9.2 |
| The watcher after 1,000 edits, ms | 23, 17.9, 18.5 | 17.3, 19.8, 17.1 |
| After an overflow, ms | 106, 84, 92 | 129, 86, 121 |
| HTTP: a check-in, ms | 1.9, 2.0, 2.2 | 2.0, 2.0, 2.2 |
| 8,000 by 64 clients, ms | 2,214, 2,108, 2,262 | 2,331, 2,279, 2,224 |
| Uploading 300 MB, ms | 1,636, 1,197, 1,087 | 1,090, 1,148, 1,083 |
| Pushing 50,000 manifests, ms | 2,269, 2,335, 2,183 | 2,206, 2,172, 2,304 |
| An empty hub: `small`, s | 1.5, 1.9, 1.7 | 1.8, 1.7, 1.6 |
| `large`, s | 1.2, 1, 1.1 | 1.1, 1.1, 1.1 |
| `edits`, s | 1.2, 1.2, 1.2 | 0.80, 1.0, 0.84 |
| Bytes that a commit sends; one run of 0.5.0 timed out | 1,650, 1,709 | 1,712, 1,669, 1,724 |
| Blobs a second, beside 200,000 deferred manifests | 360,000, 383,000, 353,000 | 371,000, 375,000, 390,000 |
| Those that they wait for | 56,200, 51,700, 53,900 | 52,200, 55,200, 57,900 |
| Promoting 100,000 manifests, ms | 1,939, 2,404, 2,086 | 2,333, 2,060, 1,836 |
| References requested a second | 1,677, 1,669, 1,669 | 1,569, 1,590, 1,815 |
| Others' handoff p99 beside a flood of pushes, ms | 46, 32, 84 | 44, 52, 35 |
| Of listings | 41, 42, 32 | 45, 37, 40 |
| Of HTTP logs | 42, 30, 32 | 62, 45, 30 |
| Of clones | 50, 57, 66 | 84, 54, 75 |
| Of landings | 89, 68, 67 | 87, 68, 77 |
| A scoped leaf's growth, GB a day | 2.1, 2.2, 2.2 | 2.1, 2.2, 2.1 |
| The git server's lag, p50, ms | 386, 383, 394 | 400, 419, 370 |
| `git fetch` from it, p50, ms | 587, 624, 566 | 453, 554, 398 |
| Importing Flask, ms | 3,421, 3,508, 3,400 | 2,984, 3,403, 2,967 |
| Flask: `log --first-parent`, ms | 39, 41, 44 | 45, 45, 48 |
| `blame`, ms | 17, 15, 17 | 19, 15, 17 |
| Building a manifest, ms | 0.035, 0.04, 0.042 | 0.037, 0.032, 0.036 |
| A merge among 3,000 agents, p50, ms | 16, 17, 17.7 | 16.2, 15.1, 15.2 |
| A path's log in 100,000 commits, ms | 161, 138, 150 | 129, 162, 132 |
| Merge bases, 16 agents × 200 rounds, ms | 6.1, 4, 4.7 | 4.8, 6.5, 4.3 |
| 16 × 50, without records, ms | 104, 180, 190 | 329, 122, 302 |
| A store of 500,000 manifests: opening it, ms; one run of 0.5.0 was skipped | 208, 160 | 185, 134, 240 |
| Reading 60,000 blobs, ms | 308, 298 | 282, 332, 333 |

The floods lasted 6 s each, on 6,000 files and six cores, without `.git`. The merge bases shared two cores with three larger cases, which finished in neither release within 185 s.

## Slower than in 0.1.0 and 0.2.0, in both releases

These pages' old figures came from 32 cores and other sizes, so they are hints and no comparison. Blobs that deferred manifests wait for arrived at 144,000 to 159,000 a second, and now at a third of that.
A promotion of 100,000 manifests took 0.7 to 0.9 s, and now takes 2. The log of a uniformly chosen path in 100,000 commits took 1.5 ms, and now takes about 140. An idle leaf's RSS was 15 MB, with LTO.

`weir-bench http` failed with both releases. It wrote to `main`, where each manifest is now landed, and so found no heads to list. It now uses a task branch.

## Not run

Large checkouts on this release, which timed out behind the slower benchmarks before them; 0.4.0 at a load that it sustains; every default size that the pages' commands reduce; the soak; `landing-loop`; the count of serial fsyncs; a leader's failover; `feed-replay`; the protocol in virtual time; merge storms; 600,000 files and the 4.4 GB file;
following against fetching on demand; review commands on Django; importing one commit; and restarts of hubs on an aged store, of which only the store's opening was timed.
