# A task is admitted before its push

## The problem

0.5.0 landed about 40% fewer tasks than 0.4.0, and fewer still as the load rose. It showed on tmpfs too, so it was not the fsync. Two fixes had caused most of it:

- Index pages are copied and checksummed, and an eighth of each run was cached. Lookups took 520 to 590 µs a task, against 170 to 290.
- Malloc has one arena for each core, and 32 merge jobs run at once. An overloaded leader spent 320 to 430 µs a task in its locks, against under 30.

Overload amplifies both, since a longer queue means older tasks, more merges and more conflicts.

## Options

Prototypes on eight cores of a busy machine, where the rates of one binary varied by up to 1.8 times. Each alone, at 2,160 offered:

| Option | Landed a second | Verdict |
|---|---|---|
| 0.4.0 | 1,115, 1,377, 752 | |
| 0.5.0 | 754, 807, 697 | |
| **A hub caches small runs whole** | 939, 986, 1,004 | Chosen. 30 MB more, within the same 8 MiB for each run |
| No limit on arenas | 997, 866, 895 | 140 MB more, and the limit keeps [the soak's](soak.md) leader small |
| Four merge jobs | 1,045, 853, 886 | Too few for merges that wait for a cold disk |
| mimalloc | 942, 913 | |
| No closing manifests; a base cache of 512 MiB | 871, 709, 855; 979, 704, 912 | Within the noise |

| Admission | 2,000 offered | 4,000 offered | Its p99, s |
|---|---|---|---|
| None | 1,476, 1,062, 1,103 | 882, 866, 893 | 8.8 to 9.3 |
| The leader refuses past 256 | 1,216, 1,100, 1,410 | 524, 376, 520 | 2.0 to 2.3 |
| The load generator starts no push past a backlog of 256 | 1,359, 1,393, 1,425 | 1,567, 1,350, 1,531 | 1.1 to 1.2 |

Refusing at the leader is worse than nothing, because every hub has already verified and stored the push.

## The rule

A push does not say whether it will be landed, and handoffs must not suffer for the landing queue. So a hub refuses, retryably, only the pushes of a connection that itself has 16 unanswered landings.
An agent waits for its landing, so it never meets the limit. Only a client that multiplexes many tasks can offer more than the leader decides.

The limit holds only within 2 s of an outcome on that connection. Without a leader, or while a landing waits for a source that has yet to be pushed, pushes then go through again.

**Cost.** During a burst of landings, a leaf whose many trees share one token has its pushes delayed. HTTP clients have no such limit.

## Result

The first version had a limit of 16, for 250 ms. On six cores of a busy machine, shared with the load generator, in one run of 8 s at each rate:

| Offered | Before | After |
|---|---|---|
| 700 | 439 landed, p99 3.3 s | 533, 1.3 s |
| 1,400 | Landings failed after 5 s | 454, 2.0 s |

The tasks that were pushed before the backlog showed still arrive, so it swings between none and about twice the limit.

On a quiet machine, with the hubs on 12 cores, in three alternating runs of 15 s:

| | Offered | Landed a second | Refused | p50, s |
|---|---|---|---|---|
| 0.4.0 | 2,160 | 1,685, 1,562, 1,508 | None | 0.7 to 1.6 |
| The first version | 2,160 | 1,329, 1,261, 1,213 | 31 to 37% | 0.2 to 0.3 |
| | 4,320 | 953, 1,044, and one run that failed for lack of a leader | 56 and 61% | 5.3 and 3.4 |

**Both targets were missed:** 0.4.0's rate, and 90% of it at twice the load. A task costs the leader 2.6 to 2.9 ms, against 2.2 to 2.5. We had guessed that outcomes never pause for 250 ms.
A repetition on the busy machine showed the overloaded leader [transferring its role](leader-placement.md), and during such a pause every push was admitted. At the lower rate the queue probably ran empty between swings.
So the limit and its duration were raised, and an overloaded leader stays. That version has not been measured on the quiet machine.
On four cores of the busy one, in one run each at 600 and 1,200 offered, it landed 441 and 340 a second, against 439 and 337. So the rate did not change, and only the p99 at 1,200 fell, from 6.7 to 3.2 s.

## A shorter queue, and cheaper refusals

A profile at 2,160 offered found no saturated thread. The sequencer took 0.34 ms a task and the leader's state machine 0.4, of 6 on the three hubs. So the limit is the CPU time of the 12 cores:
rebuilding delta chains took 23% of it, malloc 14% and futex calls 12%. Three changes followed. Each was added in turn on two cores of a busy machine, in three runs at 900 offered.

| Change | Landed a second | p50, s |
|---|---|---|
| Before | 311, 340, 370 | 1.4 to 1.6 |
| Queued small merges share four jobs, of at most 16 each | 327, 365, 502 | 1.0 to 1.8 |
| A connection's task refuses a push before it verifies it | 389, 368, 377 | 1.2 |
| A limit of 12 landings in place of 32. We chose 16, which 13 agents on one token cannot reach | 457, 402, 457 | 0.4 to 0.5 |
| In place of that, four arenas for each core and a trim threshold of 64 MiB. Not adopted | 348, 442, 411 | 1.0 to 1.4 |

Only the lower limit's gain exceeds that noise by itself. On a quiet machine, with the hubs on 12 cores, in three alternating runs of 10 s of one binary with switches:

| | 2,160 offered | 4,320 offered | p99 there, ms | The leader's ms a task |
|---|---|---|---|---|
| Before | 1,383, 1,529, 1,530 | 1,375, 1,389, 1,383 | 737 to 796 | 2.5 to 2.9 |
| All three | 1,568, 1,765, 1,639 | 1,515, 1,727, 1,610 | 388 to 472 | 2.1 to 2.4 |

Twice the load now keeps 97 to 98% of the rate. No run lost its leader, and the earlier loss was not traced. The benchmark no longer started on 0.4.0, so that comparison is with the runs above, and no run lasted 60 s.

Both rows wait 2 s after the setup, which the earlier runs did not. By reading, the administrator counts as [a light client](fairness.md) for that long, and the hubs then admit 450 landings a second. That may explain the slow first 2 s of [earlier runs](landing-queue.md#runs-of-a-minute).

The expected failure `overload_does_not_lower_the_rate_of_landings` was deleted in 6f7580bb, since it ran the queue without this rule. The rule holds the benchmark's 24 connections to a backlog of about 384.
Agents with a connection each never meet it, so their backlog is bounded only by their number. Their tasks then age and conflict as in that test, which no run on real hubs has measured.

**What remains.** A hub reads each delta's chain from its log again, so that it acknowledges no delta on a damaged base. A cache of contents would skip that check. mimalloc gained 19% above, but would also apply to every leaf.
