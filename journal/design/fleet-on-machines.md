# The fleet workload on real machines

## The problem

The handoff's tail depends on how far each receiver is behind `main`. That needs both the fleet's 500 landings a minute and its rate for each agent. A small cluster at the
fleet's total rate has agents that are too busy to fall behind, and one at the fleet's rate for each agent has a `main` that hardly moves. The full cluster has 510 cores.

We split 20 machines instead: 12 at the true rate for each agent, which are measured, and 8 that make the remaining pushes. The measured receivers changed 888 files at p50 and 5,350 at p99,
where the model of the full fleet gives 800 and 5,000, on 52 cores. The busy machines' own handoffs had a p99 of 262 ms against 972, which shows how much a small cluster flatters
the figure. This set-up does not reproduce a hub's 250 leaves, or the full fleet's rate of conflicts: 15 in 5,028 landings, against 1 to 2%.

## The first runs

| | Handoff p50 / p99, ms | Finding the changes, p50 / p99, ms | |
|---|---|---|---|
| Default `max_user_watches`, 3 minutes | 229 / 1,051 | 115 / 300 | 13 trees need 780,000 watches, and the machines allow 65,000. The busy machines saturated, 6,936 of their operations failed, and `main` moved at two thirds of its rate |
| 2,000,000 watches, 10 minutes | 151 / 972 | 14 / 68 | No failure. This build also had manifest patches and cheaper checkouts, so the rows do not isolate one change |

## Their tail

| Stage of the second run | p99, ms |
|---|---|
| Writing the files | 564 |
| The receiver's wait | 226; 33 to 58 after the second minute. The hubs and daemons had been restarted and idle, so we suspect cold caches, but did not check |
| Finding the sender's changes | 68, although the tree is watched |
| Planning the checkout; comparing the trees | 51; 50 |
| The acknowledgement | 13 |

A default Linux machine cannot watch a fleet's trees file by file. That is a cost of the design, which a raised limit only hides.

## From 972 ms to 580

A cheaper set-up replaced the busy machines: one four-core machine that only lands tasks, beside ten measured machines and 12 two-core hubs. It gives about 800 handoffs in four minutes, so its p99 rests on eight samples,
and we judged changes by the cost of each file instead.

| Build | Handoff p50 / p99, ms | Finding changes, p50, ms | Writing; planning, µs a file | Device flushes a second |
|---|---|---|---|---|
| As above, with 2,000,000 watches; three groups of machines | 138 to 154 / 673 to 983 | 11 | 72 to 83; 12 to 18 | 584 to 743 |
| [fanotify](finding-changes.md), default limits, and mixed experiments | 141 / 736 | 1.2 | 75; 6.5 | |
| [Six threads](checkout-writes.md), [the bulk flush](working-tree-durability.md), and cheaper following | 124 / 537 | 1.2 | 68; 6.6 | 225 |
| 3,003 agents and an aged repository | 119 / 580 | 1.7 | 65; 12 | 62 |

The small cluster predicted the full one's handoff within a tenth.

The wait's p99 of 380 ms in the first two minutes was very likely no cold cache. The leaves had been idle since their clones, and each agent's first checkout was forced, which scans. The benchmark now pulls and cleans each tree before the start,
and the first minute's p99 was 48 ms.

## What the full cluster showed

- **A slow machine under one hub is a twelfth of the samples.** In the small cluster one hub's round trip was 6 / 28 ms at p50 / p99, against 2.3 / 5. Its leaves stay, since that is their usual latency and far below the 700 ms at which a hub reports lag.
  With that hub paused the acknowledgement's p99 was still 35 ms, from about 50, so it is not the whole cause. A hub could compare its own queueing delay with its peers'; we did not build that.
- **The landing's p99 was 139 ms in the main run, and 44 in a later one** on the same repository, after the leadership had left a hub with a slow machine, and the hubs had been restarted. We did not isolate the cause.
- **Leaves did not pile up.** Each has its own random order of hubs, and 750 that left one hub spread evenly, so nothing was changed.
- **Voters were chosen by name.** With hubs named `hub-1` to `hub-12` in three sites, four of five voters came to be in one site, and losing it stopped landings until it returned. Voters are now spread by the sites in their names, and the slowest landing after such a loss took 39 ms.
- **A split of the hubs** stalled pushes for seconds, until [leaves gathered on the majority's side](failover.md#a-split-of-the-hubs).
- **An hour's idleness costs nearly a clone,** since three quarters of the files have changed by then. It is slower than one, and we did not profile it.

Two measurements of convergence were wrong before the third. The first compared visible sets after a `pull`, which also fetches the tree's own branch. The second let agents' blocked commands drain after the heal, and so timed
27 s of further landings. The third stops the agents, and lets one machine land on the majority's side until the heal.

Five machines ended the main run late, and the next run's senders connected to their old processes. They received in the run with faults, and did not send.
Three machines were lost after the mounted clones, for a cause that we could not read, and one absent machine blocks the load generators of its senders. So the run with mounted trees was short.
