# A hub bounds its work for clients, and busy is not broken

## The question

Both [runs with 30,000 agents](fleet-under-faults.md) collapsed, on builds that then changed, and neither gave a capacity. One host holds about 25 leaves of 30 trees, so it cannot load 12 hubs with trees' own requests.
So a tester (a model) asked on a cluster: with 12 four-core hubs of 0.6.0, at what load do they fall behind, what do they then spend their time on, does a leader's death stop landings, and do they recover?

12,000 agents ran on 400 shared leaves, three times in a row, for 145 core-hours. At 10,000 pushes a minute the handoff took 179 / 536 ms, and at 20,000 first 256 / 1,932. The third, with 13,431 failed operations, collapsed at a constant 20,000 pushes and 2,000 landings a minute:

| Second | Landed a minute | Median hub's cores | Most threads; MB | A frame's wait for the state machine, ms | Handshakes a second, all hubs |
|---|---|---|---|---|---|
| 10 | 2,190 | 1.0 | 34; 835 | 0.3 | 35 |
| 70 | 1,898 | 1.6 | 67; 858 | 1.5 | 48 |
| 130 | 1,950 | 2.2 | 96; 927 | 1.4 | 110 |
| 170 | 1,530 | 2.9 | 197; 982 | 35 | 514 |
| 180 | 720 | 3.0 | 435; 1,202 | 120 | 630 |
| 200: the leader is killed, and restarted 12 s later | 0 | 3.1 | 588; 1,653 | 380 | 593 |
| 250: the last push starts | 0 | 2.9 | 1,035; 2,485 | 194 | 605 |
| 330 | 0 | 3.0 | 913; 2,275 | 158 | 120 |

Nothing landed for 180 s, and the hubs had a backlog until second 410. Two thirds of two hubs' samples were walks for merge bases, which grew with the tasks' age. The hubs logged `the disk is unreadable` 47 times,
dropped peers 17 times and lost all their peers 27 times, with no such fault. One leaf moved over 130 times. No answer was wrong, and no acknowledged landing was missing.

[A cheaper query](landing-index.md) removes that trigger, but the next expensive request would have done the same. So these bounds were built and measured with the slow walks.

## Jobs

| Option | Verdict |
|---|---|
| Start every job, and give the excess a lower priority, as 0.6.0 did | Unbounded memory. A preempted job holds the allocator's lock, for which the state machine waited up to 0.71 s |
| 1,024 arenas | Steps over 0.26 s fell from 58 to 95 to at most 3, in three runs. Memory stayed at 2.7 to 3.4 GB, and [elections remained](../bugs/landing/busy-leader-sends-late-heartbeats.md) |
| At most two walks at once | 0.18 GB and no election, in one run. It restored no handoff, and bounds no other request |
| One limit on running jobs | Not built. A fetch from the cache waits behind cold reads, and behind any walk |
| A slot that times out | Not built. Under a flood of long jobs, every one loses its slot and they all compute at once |
| Suspend a job at its reads of the store | Not built. It may hold a cache's lock that a running job needs |
| **Classes with their own queues, and a limit on the runnable jobs** | Chosen |

A job may start while fewer are runnable than there are cores, and the first class gets a free core. Each class may always run one or two, so none starves. All have the normal priority, so a lock's holder runs again within a few time slices.
The allocator's settings therefore stay.

Only while jobs are queued, a monitor reads their threads' states from `/proc` every 2 ms, and starts others for the blocked ones. That covers every kind of wait without a hook in each. A limit on the threads of each class bounds the memory.

A job ends at its next lookup in the store's index once its connection or HTTP request is gone. Every read begins with such a lookup, so no walk needs a check of its own.

Peers' connections have their own threads, and their events go ahead of the clients'. The hub's own jobs never enter a class, and find a free thread since the classes take at most 197 of 512.

## Merge bases

Their cost is unknown beforehand. The first attempt may make 2,048 lookups, and a query that needs more starts again in a class that gets half of the cores. Equal queries share a job, and the answers of long ones are cached.

A leaf marks the queries for `.git` as optional. The hub refuses a long one if another already waits for each slot, and any one while fetches or short queries have waited for 250 ms.
The leaf then asks nothing more in that update, and not that question for 0.25 to 4 s. A long optional query is not charged to its client's share, since that would delay the client's fetches.

## Busy is not broken

A hub is busy if 32 frames within 50 ms have waited 30 ms for its state machine, or a fetch has waited that long for a core. One whose flush has run for 200 ms, or whose reads fail, is not.
It says so in its Welcome, and to clients that send it frames. A leaf does not leave a busy hub that it hears for another busy one, and a busy leader does not judge its round trips. No timeout changed.

## Landings beside pushes

| Option | Verdict |
|---|---|
| Peers' events first, alone | No gain: the hubs with more CPU accept what the others cannot store. Landings' p99 stayed at 13 s |
| Start the existing rate limit at 0.5 s of lag | Not built. It takes 3 s to measure a rate, and any slow learner would limit all pushes |
| The leader fetches a source by its id | Not built. The voters still need the landing's stream |
| **A window of what the leader and the median voter have stored in the last 250 ms** | Chosen. It needs no estimate of a rate, and applies only within 10 s of a change of the tip log |

## Measurements

All are from eight cores of a virtual machine whose other cores were busy, with stores on tmpfs. The new builds had no LTO. Each handoff's new file was compared, and none was wrong. Each row is one run, unless it lists more.

**Slow walks.** Three one-core hubs served 30 scoped leaves of six trees on the other five cores. Every task had forked 10,000 to 20,000 landings earlier, and the index of landings was absent or switched off.

| Build | Offered a second | Completed; within 5 s | Most MB; threads | Elections; leaves' moves |
|---|---|---|---|---|
| 0.6.0 | 8, for 20 s | 4.0; 4.0 | 1,268; 136 | 3; 165 |
| | Then 3 recent tasks, for 15 s | 0.2; none | 2,494; 189 | 0; 48 |
| Only the bounds and the queries, with a budget of 8,192 lookups | 8, for 20 s | 6.8; 6.2 | 164; 21 | 0; 12 |
| | Then 25, for 15 s | 9.7; 3.2 | 179; 21 | 0; 32 |
| All of the above | 10, for 20 s | 9.6; 9.2 | 164; 18 | 0; 0 |
| | Then 20 | 10.7; 3.6 | 169; 21 | 0; 0 |
| | Then 40 | 12.4; 1.9 | 171; 21 | 0; 0 |

A leader that was killed at 40 a second had a successor within 20 ms, which stayed. The median was normal again in the second 10 s after the load fell to 3 a second.

**That run does not give the hubs' capacity.** We took the late handoffs for the hubs' queues, and made an update of `.git` stop asking after a refusal. That changed nothing measurable.
With the index the hubs used one core in all, and the leaves still completed only 10 to 13 a second: their five cores were the limit.

**A flood of pushes.** Five hubs shared two cores, three of them one. 2,000 wire clients pushed as fast as they were answered, for about 10 s of each run of 20 to 25 s. Real trees offered five handoffs a second, and landed each.

| Build | Landed a second | A landing's p99, s | A handoff's p99, s | Transfers; elections |
|---|---|---|---|---|
| 0.6.0 | 2.3 | 10.1 | 3.1 | 2; 0 |
| Only the bounds and the queries | 2.6, 2.2 | 8.8, 9.2 | 3.2, 3.9 | 1, 1; 0, 0 |
| With the first window, and the busy signal | 4.3, 4.8 | 4.0, 2.6 | 3.6, 2.7 | 0, 0; **1, 1** |
| With the final window, and heartbeats by the clock | 4.6, 5.0 | 2.1, 4.0 | **7.8, 6.6** | 0, 0; 0, 0 |

So the flood now delays pushes instead of landings. A leaf's push probably waits for its turn among the hundreds of senders of its hub, which was not isolated.

**A lone push** to three hubs took 2.79, 2.55 and 2.36 ms at p50, against 2.80, 2.57 and 2.49 for 0.6.0 in the same kind of build, alternately.
At saturation the hubs acknowledged 6,520, 6,243 and 7,353 a second, against 6,618, 7,174 and 7,334 for the released 0.6.0, which has LTO.

## Five hubs on one core

[A later design](push-admission.md) has the figures, and removed most of these causes. **Most targets were missed.** Memory stays bounded and no answer is wrong, but landings fall to half at twice the capacity, and nearly stop when the leader dies at four times.
The runs with steps used e01cad3e, as did two of the kills. The first run also counted its messages, and the third kill was profiled. Each step has only 10 to 150 handoffs, and the trees' share of the load is too small for their own waiting to relieve the hubs. So the rows of handoffs say little. Convergence was not checked.

| What stands in the way | Evidence |
|---|---|
| The window for landings is at least 1 MiB on each hub, or 850 pushes on five. That is 3 s of this core's work, and a landing waits 5 s for its source | By calculation. The first failure of two runs was that the source was not visible on the leader yet |
| A hub verifies a push before it waits for the window or the rate limit, and may then reject it | At four times the load, verifying records took 44% of the hubs' samples, and clients' pushes at least a quarter of that |
| A push that waits for the window has no timeout, so the backlog outlasts the load | By reading. Landings ran at up to twice the offered rate in the 40 s after it |
| Five hubs' threads share the core, so a leader's heartbeats can be late by more than an election's timeout | Not isolated |

A smaller window was not tried. With 12 hubs and 50,000 pushes a minute, 256 KiB would delay handoffs whenever the leader is half a second behind.

**The state machine mostly waits for a core.** On the cluster its steps took 50 to 90% of the time, although its thread used a third of a core. Three hubs and their load on four cores showed why, in 5 s of scheduler events:
the three threads ran for 4.4 s, were preempted for 2.7, mostly by the threads that they had just woken, and waited 0.36 s for the allocator's locks and 0.06 for the store's. So no allocator or lock was changed.

**Packets.** A leaf of 30 trees at the target's rates exchanged 21 to 25 packets a second each way with its hub, on loopback with an MTU of 60,000, and received 75 kB. With a saturated disk its pings rose from 1 or 2 a second to about 12.
For 83 leaves that is 2,000 a second. The mesh adds about 3,000 by calculation: a push costs its hub two writes to each peer, and each peer one. Delaying the confirmations of all but three peers, and the announcements of stored tips,
would save about 900. That was not built. A hub's profile at 20,000 pushes a minute had no function of ours above 3%, and verification was a quarter of it.

## What remains

- A job's own parallel map starts threads that no class counts.
- The leader's own jobs and its backlog of landings have [their own limits](landing-admission.md), and none on the sum of all connections.
