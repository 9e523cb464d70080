# 0.7.0 at full size

## The questions

One host simulates six machines of the fleet, on one disk and without a network, and holds a fortieth of 30,000 agents. After the work on [searches](search-scheduling.md), [`.git`](git-index.md) and [old tasks](twelve-thousand-agents.md), these need real machines:

1. What does the handoff of 3,000 agents take now, and what do its slowest 1% wait for? Does that fleet hold ten minutes with old tasks?
2. Do 12 eight-core hubs hold 30,000 agents through a leader's death?
3. Do 12,000 agents hold their load for ten minutes, at a flat CPU?

## The method

A release build of 0c7adfb7, with LTO, ran [the fleet workload](../../docs/performance/fleet.md) in the shared configuration. The hubs had the aged repository and 60,000 real landings. Each run was made once.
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

**Searches are slower than 0.6.0's, although the hosts were better.** That is the cost of exact reads, of which only a part was won back. Even on the machines that lost under 2%, they took 4.4 s at p50 and 36 s at p99.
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
