# 0.7.0 at full size

## The questions

One host simulates six machines of the fleet, on one disk and without a network, and holds a fortieth of 30,000 agents. After the work on [searches](search-scheduling.md), [`.git`](git-index.md) and [old tasks](twelve-thousand-agents.md), these need real machines:

1. What does the handoff of 3,000 agents take now, and what do its slowest 1% wait for? Does that fleet hold ten minutes with old tasks?
2. Do 12 eight-core hubs hold 30,000 agents through a leader's death?
3. Do 12,000 agents hold their load for ten minutes, at a flat CPU?

## The method

A release build of 0c7adfb7, with LTO, ran [the fleet workload](../../docs/performance/fleet.md) in the shared configuration. The hubs had the aged repository and 60,000 real landings. Each run was made once. Two of its changes have since been removed: a draft of git's index, and a rule that stopped a hub 55 s behind.
The hubs' machines had eight cores. For 3,000 and 12,000 agents each hub was confined to four, so the network's tunnels could use the others.

## 3,000 agents

The run had 210 s after 90 s of warm-up, with 15,099 handoffs. No answer was wrong in 22,377 checkouts, 7,462 searches and 94 conflicts, and every leaf showed the last landing within 3.1 s.
**The handoff took 160 ms at p50, which is 2.3 times [the limit](where-the-time-goes.md#the-limit), and 3,953 at p99, which is 32 times.** The hosts withheld 2.4% of the agents' CPU time and 3.8% of the hubs', against 7.6 and 16% in the third table.
So this is no controlled comparison. Between machines that lost under 2%, the handoff took 150 / 486 ms, against 168 / 485.

| Phase | p50, ms | p90 | p99 | The last | Fastest 90%: mean ms | Cores busy, of 2 | A task waited for a CPU; the disk | Network; disk, kB | Slowest 1%: mean ms | Searches running | Its CPU time taken by the host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Waiting for a free agent, at both ends | 1 | 2 | 17 | 59,474 | 2 | | | | 29,985 | 12 | 22% |
| Edit | 3 | 10 | 34 | 287 | 4 | 1.3 | 33%; 7% | 0; 42 | 19 | 10 | 28% |
| Commit or merge, and push | 30 | 59 | 139 | 1,268 | 35 | 1.4 | 44%; 8% | 4; 1,130 | 113 | 9.3 | 32% |
| Notification | 3 | 6 | 18 | 239 | 4 | | | | 23 | | |
| Fetch and checkout | 61 | 123 | 273 | 1,341 | 64 | 1.5 | 46%; 4% | 15; 2,032 | 191 | 9.2 | 21% |
| Reading 25 files | 8 | 19 | 71 | 557 | 10 | 1.2 | 34%; 24% | 0; 60 | 68 | 11 | 21% |
| `git status` | 40 | 72 | 333 | 3,275 | 43 | 1.3 | 28%; 1% | 1; 529 | 427 | 11 | 17% |
| **The handoff** | **160** | **288** | **3,953** | **A failure** | **163** | | | | **30,830** | | |

**The machines are computing.** Of the fastest 90%'s 163 ms, 16 were the receiver's wait, the acknowledgement and the notification, and in 9 a task waited for the disk. An agents' machine was 40% busy, and a hub used 0.3 cores.

**The last ones waited for an agent on a machine whose 13 agents were all searching.** One machine, which lost 35% of its CPU time, took part in 99 of the slowest 150. Another, which lost only 2%, took part in 48.
Eight handoffs failed for that reason. Between the 227 machines that lost under 15%, the handoff took 158 / 608 ms.

| Mean of the fastest 90%, ms | 0.6.0, on worse hosts | Now | Target | What stands in the way |
|---|---|---|---|---|
| The receiver's `.git` | 52 | 29 | 20 | Hashing and writing the whole index, and [each changed tree](git-update-overlap.md#what-stands-in-the-way). Part of it now overlaps the next row |
| The rest of the checkout, and the reads | 41 | 34 | 20 | [No step dominates](git-update-overlap.md#what-stands-in-the-way), and both cores are busy |
| The sender's `.git` | 25 | 10 | 5 | [Three rounds of fsyncs](git-index.md#the-disk-waits-of-an-update). This build wrote [a draft of the index](git-index.md#a-draft-of-a-commits-index) during the scan, which moved 2 to 5 ms there and has since been removed |
| The sender's scan | 19 | 18 | 5 | [No part dominates](merging-into-a-task.md#a-commit-of-a-few-files). For a merge it now includes git's trees |
| `git status` | 54 | 43 | | [git's own 30 ms of CPU time](untracked-cache.md#what-remains) |
| A handoff of a merge that conflicts, p50 | 544 | 474 | 150 | The merge alone took 126 ms. [Two thirds of it and its commit are `.git`](merging-into-a-task.md#what-stands-in-the-way) |
| A search, p50 / p99 | 4,041 / 60,881 | **4,706** / 47,883 | 2,500 / 6,000 | [Two requests for each file, and a copy of the pages for each tree](exact-mounted-files.md#what-stands-in-the-way) |
| A handoff to a new sandbox, p50 / p99 | 550 / 3,653 | 394 / **21,144** | 500 at p99 | Its tail is the same wait for an agent. `worktree add` takes about 200 ms, as before |

**Searches are slower than 0.6.0's, although the hosts were better.** With exact reads a tree's first search takes longer, and [a repeated one less](#side-by-side-with-060). Even on the machines that lost under 2%, they took 4.4 s at p50 and 36 s at p99.
At 6.5 searches a minute, that keeps a machine's cores half busy, so chance alone lets them pile up. The p99 cannot meet its target while they do.

## 3,000 agents with old tasks

The same machines then ran for ten minutes with one task in 20 forking 10,000 to 60,000 landings back. No answer was wrong in 44,248 checkouts, 14,611 searches and 481 conflicts, and every leaf converged within 9.1 s.
**The hubs used 0.6 cores in the first minute and 0.4 in the last, and 1.4 at most, which meets the target. But 480 operations failed,** for lack of a free agent or of time after the load.

| Measure, ms | p50 | p99 |
|---|---|---|
| Other handoffs, 41,250 | 229 | A failure; 1,369 in the first minute |
| Handoffs of old tasks, 2,036 | 6,441 | 80,065 |
| Their wait for the fetch | 377 | 8,104 |
| Their wait for git's trees and packs | 2,750 | 24,152 |
| Their files | 373 | 1,264 |
| A pull | 28 | 360 |
| A search | 8,460 | 127,388 |

An agents' machine used 1.15 of its two cores instead of 0.8, which left searches no slack: in a profile of one, ripgrep and the mounts' servers had 75% of the samples, and reclaim 6%. A tree that checks out an old task also loses nearly all of its cached files.
So two costs stand in the way: a search, and [compressing some 50,000 old blobs for git](shared-git-packs.md#checkouts-of-old-commits).
The leadership moved once without a fault, because "1 hub(s) do not answer". So [that fix](../bugs/landing/stale-report-moves-leader.md) does not cover every stall.

## 30,000 agents

1,000 shared leaves of 30 trees ran on 125 eight-core machines, and offered 50,000 pushes and 2,000 landings a minute, without searches. In both runs the leader was killed, and restarted 12 s later. No answer was wrong in either.

| | First run, 270 s | Second run, 200 s |
|---|---|---|
| Hubs | 12 | The same, without the slowest |
| The start | The load generators started 20 s late, and offered that backlog at once. 1,674 of their connections to peers were refused | On time |
| The hosts' share of the hubs' CPU time | 17%, and 58% of one hub's | 8% |
| Handoff p50 / p90 / p99, ms, after 30 s | 24,622 / a failure | **234 / 489 / 7,506** |
| Failed operations | **85,407,** 60,000 of them timeouts of pushes, and 18,500 from the late start | 207 |
| Checkouts; landings checked | 134,422; 6,976 | 159,245; 6,596 |
| A landing, p50 / p99, ms | 162 / 2,677 | 24 / 168; at most 361 in the 10 s after the kill |
| A hub's cores, p50 / max; memory, MB | 2.8 / 4.4; 1,453 | 2.3 / 3.4; 1,362 |
| The busiest state machine | 90 to 100% | 54 to 96% |
| Changes of the leader without a fault | Two | One |
| Leaves that showed the last landing 46 s after the load | Not shown: a backlog remained | 993 of 1,000, within 8.5 s at p99 |

**In the first run, one starved hub set the rate of all.** Its state machine was 96% busy, every hub [limited pushes](../../docs/internals/protocol.md#backpressure) for it, and acknowledgements took 2 s. The hubs kept a leader and landed 1,100 to 2,300 tasks a minute, which 0.6.0 did not.
I then stopped that hub, as the error says to. The runs differ in that and in the start, so they do not separate the two.

**In the second the hubs held the load, and the p99 missed 1 s.** One agents' machine was the tail: its eight leaves were the eight most frequent in the slowest 1%. It lost up to 40% of its CPU time at first, ran the calibration at half the others' speed, and did not catch up.
Between the 584 leaves whose machines lost under 2%, the handoff took 200 / 738 ms, and up to 5%, 236 / 910. A median machine used 3.1 of its eight cores.

What stands in the way is a hub's one state machine, which at this load has no room for a host that takes half of its time, and an agents' machine that cannot pass its work on.

## 12,000 agents

400 shared leaves of 30 trees ran on 100 four-core machines for ten minutes, at 20,000 pushes and 2,000 landings a minute, without searches or old tasks. The leader was killed at second 400. The hosts withheld 2.5% of the agents' CPU time and 7% of the hubs'.

| Measure | Result |
|---|---|
| Handoff p50 / p90 / p99, ms, of 174,117 | **209 / 424 / 1,127;** 193 / 835 between machines that lost under 2% |
| Failed operations | None |
| A landing, p50 / p99 / max, ms | 24 / 75 / 604; at most 254 in the 10 s after the kill |
| The median hub's cores, in the second minute and the tenth | 1.15 and 1.39, which is 1.21 times. The mean checkout changed 3,665 files |
| Convergence | Within 1.1 s |

### Eight violations

**That run's report had eight violations.** The two that I printed were landings with "a wrong tree". I released the machines in the same step as the report, so the records and the hubs are lost, and the other six are unread.

A report replays every landing of `main`, also those of earlier runs. That of the second run with 30,000 agents had found none. Between the two came a first attempt with 12,000 agents, on machines that still held two earlier sets of leaves.
Their disks filled, and I abandoned that attempt without a report. So the landings are from that attempt, or from this run.

**A full disk reproduces such violations on one host.** `fleet local --shared --machines 4 --hubs 3 --files 3000 --fleet-agents 100 --rate 3000 --landing-share 0.3 --search-share 0 --sandbox-share 0` ran for about 50 s on a tmpfs,
which was remounted with under 1 MB free for 0.3 s of every 0.7. Five of ten runs of 0c7adfb7 had a violation, and none of four of 0.6.0. Three were wrong trees, and two an untracked file in `git status`.

The one wrong tree that I examined had one extra file, named as the workload names a renamed one. The likeliest cause is the benchmark: after a failure an agent runs `checkout --force`, which keeps a new file in both releases, as I checked by hand. So its next task would commit that.
**That was [shown later](../bugs/testing/benchmark-lands-files-of-failed-commit.md).** A checkout that fails and leaves another commit's file behind would look the same, and the difference from 0.6.0 was unexplained. Three runs whose agents also ran `git clean` after a failure had no violation, but neither had the two beside them.

## Side by side with 0.6.0

787ddd6b and ba2bb9b1 alternated three times on an idle host with 32 AMD EPYC cores, without LTO. The fleet was `fleet local --shared --machines 6 --hubs 5 --warm-up 45 --duration 70`, with 106 to 149 handoffs in a run, and no failure or wrong answer.
The other rows are medians from `working-loop git-directory`, `commands` and `mount`, which ran side by side on one disk. The candidate includes all of this release's fixes.

| ms | 0.6.0 | 0.7.0 |
|---|---|---|
| Handoff, p50 | 140, 120, 122 | **186,** 115, 124 |
| Its second slowest | 524, 398, 383 | 401, 281, 230 |
| The receiver's `.git`, mean | 39, 30, 34 | 40, 25, 24 |
| The rest of the checkout, mean | 23, 21, 24 | **32, 26, 29** |
| The sender's `.git`, mean | 20, 14, 14 | 14, 8, 8 |
| Its scan and fsync, mean | 13, 16, 15 | **31, 18, 18** |
| A search in the fleet, p50 | 3,658, 4,876, 4,722 | 4,879, 3,455, 3,498 |
| A tree's first search | 4,085, 4,563, 4,217 | **5,048, 4,837, 4,603** |
| Its second | 3,088, 3,225, 2,961 | 2,498, 2,440, 2,313 |
| A mounted checkout of 4,800 files | 83, 97, 96 | 79, 76, 80 |
| A plain one | 277, 342, 286 | 314, 335, 288 |
| `git status` after a plain checkout of 10 | 172, 189, 157 | **194, 250, 230** |
| A plain tree's `pull` and `checkout`; `merge` | 42, 38, 42; 29, 31, 31 | **43, 48, 63; 37, 32, 35** |
| A full clone | 4,937, 4,890, 4,788 | **5,582, 5,767, 5,424** |

**So the median handoff has gained nothing on equal hardware.** Overlapping stages mostly moved time between them, and the cluster's 160 ms against 223 may be all due to its better hosts. The slow handoffs gained in each pair, though the ranges overlap.
The last three rows are regressions whose causes were not looked for.
