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

It had the hubs' larger caches for clones and followers, and [fairness](fairness.md). [ageing.md](../docs/performance/ageing.md#the-soak) has its figures.

**One hub fell behind and stayed behind.** Its host took 45% of its CPU time for a while. Its clients kept pushing deltas on bases that it lacked, and each waited 5 s.
Every poll looked up each base, and every tick parsed each push: 63% of the state machine's time in a profile. It had 196,622 deferred manifests.
A lagging hub now refuses such pushes beyond 64. **That this ends the collapse is not shown:** on loopback a hub that was paused for 8 s recovered equally with and without the limit.
Without any load the hub still needed over 7 minutes to catch up, so the rate of catch-up may be a second cause.

**The hubs' memory did not level,** and the trim did not bring the leader back after a burst. No heap profile was taken.

**One false conflict** was reported, for a real agent's task. [soak-false-conflict.md](soak-false-conflict.md) traces such reports to the checker.

## An attempt at a smaller scale

Neither fault was reproduced, and neither is fixed. Each of these is one run of three hubs on one loaded machine, in the dev profile, with a tree of 10,000 files.

| Run | Result |
|---|---|
| 3,000 pushes a second for 80 s. A follower was stopped for 90 ms of every 100, for 45 s | It fell 68,000 manifests behind, with at most 1,271 deferred. It caught up within 35 s of the last stop, at about 5,000 manifests a second, under load for most of that time |
| 400,000 pushes offered in 240 s, with one follower under `heaptrack` | The profile covers only 87 s. Of 161 MB live, 65 MB was the cache of delta bases, at its limit, and 27 MB records read from the log. It shows no leak, and says nothing of the leader |

At that rate a backlog of over 300,000 manifests cannot meet P5's 60 s, whatever the links carry. The soak's hub was behind for half an hour, so its backlog alone may explain the 7 minutes.

## Faults of the generator

Every fifth connection made all the landings, which was over one client's share. At low rates, connections without heartbeats were closed.
