# 12,000 agents on the hubs of 0.7.0

## The question

0.6.0 [collapsed](hub-admission.md) with 12,000 agents. One host holds about 25 leaves of 30 trees, so it cannot load 12 hubs with the requests of real trees.
Do 12 four-core hubs now hold that fleet for ten minutes, with old tasks and a leader's death, at a flat CPU? At what load do they or the agents' machines fail, and on what do they then spend their time?

## The method

Commit 10dfda25, built without LTO, ran on 12 four-core hubs with the aged repository and 60,000 real landings, and on 400 shared leaves of 30 trees on 100 four-core machines. The fleet made 20,000 pushes and 2,000 landings a minute, without searches.
The hosts withheld 7% of the hubs' CPU time and 2% of the agents'. Each run was made once, and both took 216 core-hours with their set-up.

## The load in steps, without old tasks

Each step lasted 40 s. No answer was wrong in 101,953 checkouts and 11,199 landings, there was no election, and every leaf showed the last landing within 0.24 s.

| Load | Handoff p50 / p99, ms | Within 5 s | Handoffs; landings completed a second | A hub's cores, median | The leader's state machine, busy |
|---|---|---|---|---|---|
| 1 | 192 / 633 | 100% | 293; 32 | 1.1 | 67% |
| 1 | 223 / 804 | 100% | 302; 32 | 1.2 | 66% |
| 1.5 | 301 / 1,520 | 99.98% | 451; 49 | 1.6 | 89% |
| 2 | 688 / 9,378 | 96% | 562; 67 | 2.1 | 90% |
| 2.5 | 2,711 / 42,531 | 70% | 583; 73 | 2.3 | 90% |
| 0.5 | 1,671 / 45,002 | 69% | 336; 45 | 1.3 | 56% |

The capacity is between 1.5 and 2 times the load, and more load lowers no rate. The median agents' machine used 3.3 of its four cores in the third minute, and the slower ones still had a backlog in the last step. 14 handoffs found no free agent for 60 s.
The leader used a core more than the others, partly for [its search for open heads](leader-recovery.md).

## Ten minutes with old tasks

**The hubs held, and the fleet did not:** 47,196 operations failed, nearly all for lack of a free agent or of time after the load. No answer was wrong in 145,085 checkouts and 17,507 landings. The backlog outlasted the check of convergence.

| Measure | Result |
|---|---|
| Handoff, p50 | 8.9 s in the first minute after the warm-up, and 105 s in the ninth |
| A hub's cores, median | 2.2 to 2.5 in every minute: the limit of what clients beyond their allowance share |
| A hub's threads; memory | At most 99; 1.4 GB |
| The leader's death at second 400 | A successor after 0.25 s. The slowest landing of the next 10 s took 872 ms |
| Changes of the leader without a fault | Four, each a transfer for "better links" |
| An agents' machine | 3.9 of its four cores |

An old task's checkout changes up to all 60,000 files, and so does that tree's next one. The mean checkout changed 6,747 files. It showed these hard cases:

| Measured | Cause | Change |
|---|---|---|
| Each hub sent 44 MB a second, and spent half of its profile encoding replies | Only a leaf that was behind counted as making a jump. For an older commit the hub searched for exact deltas and manifest patches, often of blobs that the leaf had | [Jumps in both directions](stale-leaves.md#old-tasks) |
| A pull took 15 s at p50 | A leaf's twelve bulk fetches had spent its allowance, and its small requests waited in turn behind them | An allowance for each lane, and the class of transfers for large fetches |
| 200 to 450 handshakes a second | Leaves repeated slow fetches on other busy hubs, and their identities moved | [Fewer dials](../bugs/replication/busy-hubs-get-needless-dials.md) |
| The leader moved | It judged its links by a stalled hub's report | [It no longer does](../bugs/landing/stale-report-moves-leader.md) |
| `.git` took 13 s for an old task's checkout, and 1.4 s for any commit, at the mean | Trees waited for each other's packs, and for pruning | [The shared packs](shared-git-packs.md) |
