# What a day's pushes showed

## Method

Real agents cannot make 3,000 pushes a second, so wire clients do. They fork from the checker's model, which follows `main` during the run, so every landing is checked.
Three hubs' stores did not fit one machine's disk, so each hub had its own, and a task had at most two files.

## First run

All 7 million pushes ran, with 682,071 landings and no violation. 665 requests failed.

| Finding | Cause | Change | Gain |
|---|---|---|---|
| Daemons grew from 176 to 467 MB | The cache of manifests kept 256 MB of chains that `main` had left | It holds eight times its largest manifest, and at least 32 MB | 170 to 230 MB in the second run, with other changes |
| A new leader went from 400 to 1,600 MB and stayed there | Free memory in its threads' arenas | A hub trims after 256 MB of growth | One trim by hand gave 777 MB, in under 280 ms |
| None: the handoff's median went from 89 to 115 ms | By reading, a scoped leaf's search for a merge base walked all of its history | It asks a hub after 2,048 vertices | Only a count of reads in a test |
| A p99 of seconds in three tenths, and a change of leader | Not found. Two hubs finished merges of 2 GB index runs in those minutes, but so did the third later, without harm | | |

A follower's memory was level at 390 to 450 MB from the fourth tenth on.

## Second run

It had the hubs' larger caches for clones and followers, and [fairness](fairness.md). It ran on three four-core virtual hubs. The leader's memory grew from 535 to 1,256 MB, and a follower's from 452 to 730.
The median `land` took 13 s in the seventh tenth. 886,830 requests failed, and 516,389 tasks landed.

**One hub fell behind and stayed behind.** Its host took 45% of its CPU time for a while. Its clients kept pushing deltas on bases that it lacked, and each waited 5 s.
Every poll looked up each base, and every tick parsed each push: 63% of the state machine's time in a profile. It had 196,622 deferred manifests.
A lagging hub now refuses such pushes beyond 64. **That this ends the collapse is not shown:** on loopback a hub that was paused for 8 s recovered equally with and without the limit.
Without any load the hub still needed over 7 minutes to catch up, so the rate of catch-up may be a second cause.

**The hubs' memory did not level,** and the trim did not bring the leader back after a burst. No heap profile was taken.

**One false conflict** was reported, for a real agent's task. [soak-false-conflict.md](../bugs/testing/soak-false-conflict.md) traces such reports to the checker.

## An attempt at a smaller scale

This reproduced neither fault. Each of these is one run of three hubs on one loaded machine, in the dev profile, with a tree of 10,000 files.

| Run | Result |
|---|---|
| 3,000 pushes a second for 80 s. A follower was stopped for 90 ms of every 100, for 45 s | It fell 68,000 manifests behind, with at most 1,271 deferred. It caught up within 35 s of the last stop, at about 5,000 manifests a second, under load for most of that time |
| 400,000 pushes offered in 240 s, with one follower under `heaptrack` | The profile covers only 87 s. Of 161 MB live, 65 MB was the cache of delta bases, at its limit, and 27 MB records read from the log. It shows no leak, and says nothing of the leader |

At that rate a backlog of over 300,000 manifests cannot meet P5's 60 s, whatever the links carry. The soak's hub was behind for half an hour, so its backlog alone may explain the 7 minutes.

## Reproduction on one machine

A model reproduced both faults with release builds, the full tree and the full rate, on a machine that other work overloaded. Each hub was pinned to four cores, and a follower was stopped for 45 ms of every 100.
At a load average of 75 to 310 it fell 189,000 manifests behind in 180 s, the leader reached 1,438 MB, and a task did not end in 60 s. On an idle machine the same stops cause no lag in 60 s.

### Memory

A sampling heap profile of the leader (jemalloc's, 420 s, no stops, load average 140 to 280) went from 397 to 678 MB live. The large sites are all caches: 205 MB for clones, 70 for delta bases,
and those of manifests, deltas, index pages and the mainline. No leak showed. The rest was free memory: glibc gave each thread of a burst an arena, which no other thread could reuse.

**Fix.** A hub has one arena for each of its cores. Each row is one run with the stops.

| Arenas | Length | Load average | The leader's largest memory | The followers' |
|---|---|---|---|---|
| 140, with 556 MB in use at the end | 240 s | 216 to 324 | 1,222 MB | 1,041 and 898 MB |
| 4 | 560 s | 100 to 266 | 847 MB | 659 and 740 MB |

**Cost.** Threads share the arenas' locks. The hubs' CPU time on an idle machine did not change; latency was not compared.
**Test.** `a_burst_of_threads_leaves_a_hub_one_arena_for_each_core`.

### Lag

Once one batch waited for a delta base, those behind it lacked their bases on arrival too. Each was verified again in a job of its own, after a turn of the state machine, so the queue fed itself.

**Fix.** One job verifies up to 512 KiB of each stream's queue, ordered by the bases. **Cost.** A batch in that range that was already verified is verified again.
**Test.** `batches_that_wait_for_each_other_are_verified_in_few_jobs`.

**The wrong guess** was that this was the whole cause. These are single runs of 60 s on an idle machine:

| The follower is stopped for | Its lag at the end, before | After both fixes |
|---|---|---|
| 45% | None | None |
| 70% | None | 33,000; the machine's CPUs waited 11 s for their host, against 0.5 s |
| 80% | 111,000 of 167,000, then 11,000 a second | 68,000 of 154,000, then 13,000 a second |

On the overloaded machine the follower still falls behind. It gets 0.7 cores there and needs at least 1. Its profile is flat: 22% verification, 22% the state machine, 8% index maintenance, and 6% searches for what deferred manifests lack.
[The next section](#shorter-runs) has the three runs after the fixes. The third repeated the failed second when the machine's load had fallen, to get the model's check; it does not cancel that failure.

Any rate of catch-up has a backlog that takes over 60 s. Only slowing every hub to the slowest bounds it, and that lets one bad machine stop the cluster, so it was not built then.
The task that took 60 s has [a cause of its own](../bugs/commands/slow-hub-answers-wait-behind-batches.md). [Backpressure with a minimum rate](../bugs/replication/slow-hub-falls-behind-without-limit.md) came later.

## Shorter runs

Of three runs at the full rate, one passed, one failed and one has no verdict. They ran on one virtual machine with 32 cores that other work overloaded, without LTO. Each hub was pinned to four cores, which it shared with that work. From the 60th second a follower
was stopped with `SIGSTOP` for 45 ms of every 100. The last two runs had the same build and `--duration 520 --pushes 1516666 --seed 1`.

| | First | Second | Third |
|---|---|---|---|
| Load average | 100 to 266 | 96 to 269 | 33 to 123 |
| Length, and that of the stops, s | 560, 300 | 520, 240 | 520, 240 |
| The follower's largest lag, manifests | 244,000 | 147,000 | 37,000 |
| From the wire clients' end to equal hubs, s | 42 | **About 80,** during the stops | 1 |
| The leader's largest anonymous memory, MB | 847 | 702 | 836 |
| A follower's | 740 | 557 | 628 |
| Result | Stopped before the model's check | **Failed** after about 220 s: a task did not end in 60 s. Not checked | No violation in 149,247 landings. 10,729 requests failed; the five that the report prints were refusals by the lagging hub |

A follower needs 1 to 1.5 cores at this rate. These runs precede [backpressure](../../docs/internals/protocol.md#backpressure), so with less it fell behind without limit. On four idle cores it catches up at about 13,000 manifests a second.

The leader's memory was still rising slowly at the end, within [the recommended 2 GB](../../docs/reference/deployment.md). A heap profile shows caches that are filling, and no leak.

### A slow hub

A short soak, with `--files 10000 --duration 120 --pushes 120000 --agents 3 --rate 90`, on the same machine at a load average of 110 to 220. From the 15th second, signals held one of three hubs to a tenth of a core.
Clients used the other two. Each column is one run: the first of a release build, the second of a development build.

| | Without backpressure | With it |
|---|---|---|
| Manifests at the end | 132,555 | 60,071 |
| The slow hub's largest lag, manifests | 70,900, at the end | 11,300 |
| From the last push to equal hubs, s | **Over 115** | Under 10 |
| Failed requests | 0 | 27,651 |

The wire clients offer twice what that hub can store, and never retry a push that is rejected as overloaded.

In three further runs, clients used the slow hub too. They lasted 100 s at the soak's full rate, with 10,000 files and a load average of 90 to 150. A follower had one shared core, and was stopped for 75 ms of every 100.

| | A fixed credit window | An adjusted one, two runs |
|---|---|---|
| The slow hub's acknowledgements: the largest mean of about 6 s | 14.3 s | 5.7 and 6.2 s |
| The longest task that landed | | 30 and 31 s |
| From the start of the last task to equal hubs | | 5 and 14 s |
| Result | **Failed:** a task did not end in 60 s | No violation. 59,179 and 61,254 requests failed |

A run of 150 s with the full tree also passed, with a follower on four shared cores stopped for 45 ms of every 100, for 75 s. It had no violation in 36,085 landings, and 24,769 failed requests.
The hubs were equal after 11 s, and the leader reached 655 MB.

## Two full runs on one machine

A model ran both, with the same rate, length and stops of a follower: from 480 to 1,440 s, and from 2,160 s. Their seeds were random.

**The first failed** after 2,169 s, at commit aedc9f00: a task did not end in 60 s. The model's check did not run. It had passed the 960 s of stops, with a sampled lag of about 25,000 manifests and under 900 MB on the leader.
From about 1,700 s other work took more of the machine, up to a load average of 234. All three hubs then got 0.8 to 1.2 cores, and need 1.6 to 2.2. Flushes took up to 150 ms, and there were three elections.
Each hub was behind both peers, so by reading a push waited for the throttle and then for a peer's backlog. The mean was 12 to 14 s on two hubs, and a task has six such steps. The hubs were equal about 30 s after the clients had stopped.
The real agents also could not keep up with their rate.

**The cause was the setup.** The hubs ran with `nice -10`, but `cluster up` gives each a session, and Linux's autogroups divide the CPU between sessions before `nice` applies. Nothing in the product was changed for this failure:
a cluster that is offered twice its capacity still takes over 10 s for a push.

**The second passed,** at commit 5d6af33a, with the autogroups of the soak's processes at -10. [ageing.md](../../docs/performance/ageing.md#the-soak) has its figures. It has the
[fix of the credit window](../bugs/replication/link-latency-shrinks-credit-window.md), and precedes the [two](../bugs/landing/minority-push-never-lands.md) [fixes](../bugs/replication/leaf-without-daemon-reads-stalled-hub.md) of a leaf's move between hubs.
Its report counts failures by kind, since five examples had hidden all but the commonest.

## Faults of the generator

Every fifth connection made all the landings, which was over one client's share. At low rates, connections without heartbeats were closed.
