# Searches of mounted trees, and who gets the cores

## Problem

On a machine with two cores and 13 mounted trees, ripgrep took 4 to 5 s, against 0.4 s on plain files. In the full-size fleet, searches were most of the agents' CPU time, and the slowest 1% of the handoffs had five or six running beside them.

| A search of 60,000 files | `OPEN` and `RELEASE` | `LOOKUP` | `READDIRPLUS` | `GETATTR` |
|---|---|---|---|---|
| A tree's first | 60,000 each | 20,003, of absent ignore files | 10,002 | 2 |
| Repeated | The same | 0 | 0 | 0 to 5,000 |
| After a checkout of 4,800 | The same | 0 | 6,320 | 6,792 |

A repeated one made 258,000 context switches. Wakeups and switches took 29% of the two cores, and 14% was idle: the kernel wakes the server's four threads in turn, on any core, and an interrupt between virtual cores is slow.

## Removing the requests

| Option | Verdict |
|---|---|
| FUSE over io_uring, which has a queue for each core; the module's `wake_here` | Not tried. The kernel has both switched off, and they are settings of the whole machine |
| No `open` requests | Not built again. It is a property of the connection, so edits lose passthrough, and the server no longer sees a writable `open`, on which the order of edits and checkouts rests |
| An overlay for the unchanged files | [Rejected before](shared-content.md#prototypes), for its semantics |
| Keep each file's registration between searches (commit 6fbddc57) | On a busy machine the server took 0.65 to 0.71 s instead of 1.04 to 1.77, and a repeated search 0.9 to 1.4 s instead of 1.2 to 2.0. Removed: it holds 780,000 open files for 13 trees, about a default `fs.file-max` with 8 GB. It also pins evicted objects, and hides reads from eviction |

So two requests for each file stay.

## Making them cheaper

A preloaded library replaced the server's `read` of `/dev/fuse`, so that each way needed no build. These are the ranges of three runs on two cores of a host that ran three fleets on its other cores, in seconds.

| Threads that read requests | Repeated ripgrep | `grep -r` |
|---|---|---|
| Four, as before | 3.7 to 5.0 | 8.1 to 9.5 |
| One | 3.4 to 3.6 | 11.1 to 12.7 |
| **One pinned to each core, with `SCHED_BATCH`** | **1.9 to 2.6** | 8.0 to 10.7 |
| One with `SCHED_IDLE`, on the reader's core | 2.8 to 2.9 | 4.8 to 5.5 |
| One that polls | 2.2 to 2.9 | 4.8 to 5.6 |
| Two that poll and yield | 3.0 to 3.3 | 5.9 to 7.5 |

With `SCHED_BATCH` a `RELEASE` preempts nobody. The local thread runs when the searching one blocks in its next `OPEN`, and answers both: 128,000 switches, and almost no interrupt.
Polling loses once the cores are busy: two searches at once took 3.6 to 9.2 s instead of 2.5 to 3.0. `SCHED_IDLE` saved a further tenth of the switches, but starves beside a build, and needs `CAP_SYS_NICE` to be undone.

The server does this only during a search, and only with fewer than four cores. A lone request can go to the thread whose core is busy, and would wait for a time slice. A daemon that such a thread starts would inherit its core, so the thread resets itself first.

| The server itself, same runs, s | A tree's first search | Repeated |
|---|---|---|
| Without the change | 4.7 to 5.5 | 3.3 to 4.5 |
| `SCHED_BATCH` on two threads | 3.7 to 3.9 | 1.8 to 4.1 |
| **Also pinned** | 2.7 to 4.1 | 1.7 to 2.2, and once 3.4 |

I had taken pinning to be useless, from runs on the busy machine.

## Handoffs first

No priority can put a handoff before a search. ripgrep is the user's process, and priorities apply only within one cgroup or session. But a search waits for each `OPEN`, so the server can stop it.
Each request from the daemon, which every command and `git status` makes, holds back the other trees' searches for 40 ms. The servers share that time in a mapped file among the objects. A token bucket limits the delay to a third.

`weir-bench fleet local --shared --hubs 3 --warm-up 30 --duration 120` ran three times, with the three variants side by side on one seed, and without pinning. Each run has 63 to 94 handoffs, so p99 is the maximum. Times are in ms.

| | Handoff p99 | To the checkout, p99 | `git status`, p90 | Search, p50 |
|---|---|---|---|---|
| Neither | 687, 595, 496 | 595, 451, 393 | 92, 215, 169 | 5,875, 5,664, 5,312 |
| `SCHED_BATCH` | 539, 564, 716 | 494, 388, 674 | 76, 184, 116 | 4,524, 4,875, 4,803 |
| **And the delay** | 391, 402, 523 | 331, 346, 301 | 71, 85, 100 | 4,750, 5,353, 5,299 |

The delay costs a search 5 to 10%. A run this short has about one search for each tree, so nearly all are first ones.

## Searches in turn

Four searches at once took as long as four in turn, 4.5 to 5.6 s against 5.1 to 5.4. So sharing the cores only delays the earlier ones. The oldest search that opens 15,000 files a second now holds a lease of 30 ms, and later ones wait, for at most 10 s.
A slower one, such as `grep -r`, leaves a core idle and delays nobody.

| Four searches, 0.5 s apart; four alternated runs on a busy machine, s | The first | The slowest | Mean |
|---|---|---|---|
| Together | 3.7 to 4.6 | 4.4 to 5.8 | 4.2 to 5.3 |
| **In turn** | 1.4 to 2.2 | 4.1 to 5.9 | 2.7 to 4.5 |

The limit first applied only to the search that waits. Beside a ripgrep that never ended, every search of 4,000 files in another tree then took 10.1 to 10.2 s instead of 0.2, and so did a `git diff` of as many.
So a search that is over 10 s old takes no lease either. A short search still waits for the rest of a younger one.

## What stands in the way

- **A tree's first search** adds 30,000 requests that come alone, and 65,000 inodes. The leaf's first also decodes every blob, and takes 6.6 to 8.3 s.
- **Both of ripgrep's threads can settle on one core.** The other core's server thread then takes their requests, so that core never looks idle at a wakeup. A trace of such a search had 30,000 switches to idle on one core, and 1,000 on the other.
- **One thread that waits for each request** leaves both cores idle in turn: `grep -r`, and writing files, with a `LOOKUP`, a `CREATE` and a `RELEASE` each. In a profile of the latter, 57% was idle and 25% the server.
  Polling took 10,000 files from 2.3 s to 1.5 or 1.6 in one run, and showed no gain within the noise of eight others. It was not built.

## Uncached searches

Without passthrough, a tree's first search leaves 13 to 20% of the two cores idle, and a repeated one 8%. In a trace, a core became idle 14,000 times, for 125 µs on average.
Either a lone `LOOKUP` or `READDIRPLUS` had woken the other core's thread, or that thread had taken the request first. The kernel has one queue for all cores.

Commit 6ac700ff has a preloaded library that changes how the pinned threads wait. The figures are from two reserved cores of a busy host. None was built.

| The pinned threads | A first search | A repeated one, µs of CPU time for each file |
|---|---|---|
| Read, as in the product | | 37 to 42 |
| Use `SCHED_IDLE` | 3.8 to 4.6 s, against 4.4 to 4.9, with the same CPU time | 43 to 46 |
| Spin and yield | 4.3 to 4.9 s, against the same | 50 to 57. The server has a scheduling group of its own, so it spins for its fair share |
| Wait in `poll`, so that each request wakes both | A third less idle time, and as much more CPU time: 1% faster in six alternated pairs | Within the noise |
| Also spin after a `RELEASE`, or yield after an answer | A third less idle time, and a wall time within the noise | |

An uncached search misses the 15,000 files a second once another runs beside it, so such searches do not run in turn. The same commit lets a search with two threads take the lease at 1,000 files a second.

| Four first searches; s, in four runs | Together: the first; the slowest | In turn |
|---|---|---|
| 1 s apart | 7.8 to 11.0; 9.6 to 12.6 | 3.0 to 5.1; 8.6 to 14.8 |
| 2.5 s apart | 3.1 to 6.4; 3.8 to 8.2 | 3.2 to 4.7; 5.5 to 11.7 |

Searches that overlap fill each other's idle time. So running in turn helps a burst and harms a steady load, and the limit stays.
