# The first runs of the fleet workload on real machines

## The problem

The handoff's tail depends on how far each receiver is behind `main`. That needs both the fleet's 500 landings a minute and its rate for each agent. A small cluster at the
fleet's total rate has agents that are too busy to fall behind, and one at the fleet's rate for each agent has a `main` that hardly moves. The full cluster has 510 cores.

We split 20 machines instead: 12 at the true rate for each agent, which are measured, and 8 that make the remaining pushes. The measured receivers changed 888 files at p50 and 5,350 at p99,
where the model of the full fleet gives 800 and 5,000, on 52 cores. The busy machines' own handoffs had a p99 of 262 ms against 972, which shows how much a small cluster flatters
the figure. This set-up does not reproduce a hub's 250 leaves, or the full fleet's rate of conflicts: 15 in 5,028 landings, against 1 to 2%.

## The runs

| | Handoff p50 / p99, ms | Finding the changes, p50 / p99, ms | |
|---|---|---|---|
| Default `max_user_watches`, 3 minutes | 229 / 1,051 | 115 / 300 | 13 trees need 780,000 watches, and the machines allow 65,000. The busy machines saturated, 6,936 of their operations failed, and `main` moved at two thirds of its rate |
| 2,000,000 watches, 10 minutes | 151 / 972 | 14 / 68 | No failure. This build also had manifest patches and cheaper checkouts, so the rows do not isolate one change |

## What is left in the tail

| Stage of the second run | p99, ms |
|---|---|
| Writing the files | 564 |
| The receiver's wait | 226; 33 to 58 after the second minute. The hubs and daemons had been restarted and idle, so we suspect cold caches, but did not check |
| Finding the sender's changes | 68, although the tree is watched |
| Planning the checkout; comparing the trees | 51; 50 |
| The acknowledgement | 13 |

A default Linux machine cannot watch a fleet's trees file by file. That is a cost of the design, which a raised limit only hides.
