# Where a handoff's time goes, at full size

## The question

One host simulates two machines of the fleet, whose 80 handoffs in a run give no p99. They share one disk and one kind of processor, and a round trip takes 0.1 ms.
Only 231 real machines and 12 hubs can say what the slowest 1% of 3,000 agents' handoffs wait for: work, each other, a slow machine, the disk, the network or the hubs.

## The method

3,003 agents ran [the fleet workload](../../docs/performance/fleet.md) in the shared configuration, on 231 virtual machines with two cores and 8 GB, and 12 hubs with four cores and the aged repository.
That is the full size. The load generator reads its machine's counters at the end of each phase of each handoff, and `weir-bench fleet report` groups them by the handoff's percentile.
A phase's CPU time is that of the whole machine, so it includes the other agents' work. A wait is the time in which any task of the machine waited for that resource.

## The limit

It is counted for one handoff on an otherwise idle machine, from measured parts. The median receiver is 950 files behind, and the one at p99 is 5,900.

| Phase | Median, ms | p99, ms | Counted as |
|---|---|---|---|
| Edit, commit and push | 9 | 9 | 2 to write and read three files, an fsync of 1 on the leaf and on the hubs, and two round trips of 2.5 |
| Notification | 3 | 3 | One round trip |
| Fetch | 4 | 4 | One round trip and an fsync |
| Checkout, and 25 reads | 10 | 44 | 3, and 7 µs for each file, which a prototype took to invalidate it in the kernel |
| git's index | 12 | 20 | A prototype's splice: git's format makes it write and hash all 6 MB |
| `git status` | 31 | 43 | Stock git with every index extension, and a hook that answers at once |
| **The handoff** | **69** | **123** | |

The searches set a second limit. A machine has 6.5 a minute, and one of plain, cached files takes both cores for 0.45 s. So even then one handoff in twenty shares its cores with a search.

## The first table: before the untracked cache

Commit 5d4782e7, built without LTO; one run of 210 s after 90 s of warm-up. It had 15,417 handoffs, and no wrong answer. **The handoff took 883 ms at p50, which is 13 times the limit, and 6,691 at p99, which is 54 times.**

| Phase | p50, ms | p90 | p99 | The last | Fastest 90%: mean ms | Cores busy, of 2 | A task waited for a CPU; the disk | Network; disk, kB | Slowest 1%: mean ms | Searches running |
|---|---|---|---|---|---|---|---|---|---|---|
| Waiting for a free agent, at both ends | 1 | 3 | 12 | 20,869 | 2 | | | | 1,868 | 7.9 |
| Edit | 3 | 13 | 47 | 1,271 | 6 | 1.6 | 56%; 5% | 0; 19 | 9 | 2.5 |
| Commit or merge, and push | 48 | 117 | 467 | 2,468 | 71 | 1.6 | 65%; 5% | 6; 441 | 106 | 1.4 |
| Notification | 4 | 7 | 15 | 119 | 4 | | | | 11 | |
| Fetch and checkout | 127 | 323 | 751 | 2,294 | 144 | 1.6 | 58%; 3% | 18; 638 | 564 | 5.0 |
| Reading 25 files | 11 | 31 | 97 | 1,516 | 14 | 1.4 | 57%; 21% | 1; 41 | 104 | 6.2 |
| `git status` | 633 | 1,719 | 5,495 | 22,844 | 664 | 1.5 | 50%; 1% | 28; 2,543 | 8,011 | 6.1 |
| **The handoff** | **883** | **2,157** | **6,691** | **35,704** | **908** | | | | **10,766** | |

The whole includes a merge's pull and conflicts. The first row's percentiles are sums of both ends'.

**The machines were computing.** Of the fastest 90%'s 908 ms, 15 were waits for a hub or a peer, and in 16 a task waited for the disk. `git status` took 73%, and the two updates of `.git` 14%.
An agents' machine was 49% busy on average, and a hub's 24%.

**The last ones waited for other agents' searches.** A search through FUSE took 5.3 s at p50 and 29 s at p99. Those that overlap slow each other, so more of them overlap:

| Searches running during its `git status` | Handoffs | p50, ms | p99 |
|---|---|---|---|
| None | 8,308 | 722 | 1,951 |
| About one | 4,376 | 927 | 2,939 |
| Two or three | 2,241 | 1,856 | 6,485 |
| Four or more | 492 | 4,574 | 30,472 |

Eight of the 231 machines received 116 of the slowest 155. More work and slower machines mattered less: the slowest 1% changed 1.8 times the files, on processors that were 12% slower, and their hosts took 5% of their time. No fault was injected.

So the order of work is the CPU time of `git status`, of a search, and of `.git`. Hubs, network and disk can gain 3% at most.

**A fault of the benchmark.** The leadership moved six times, three hubs used over a core more than the others, one took 3.2 GB, and one `land` timed out. The aged repository's closing manifests differed from those that a leader writes,
so each new leader tried to close all of its million sources in one job, which the job's timeout ended. The generator now writes the unnumbered manifests of a leader of 0.5.0, which a later leader accepts.
A job now inspects at most 2,048 earlier landings of a branch, and closes at most 2,048 of their sources, oldest first, so that the next leader finds the rest.
That leader misses them only if over 1,024 new landings were closed meanwhile. The list of open heads that `main` has included is still read in one job. Both were [fixed later](leader-recovery.md).

## The second table: with the untracked cache, and searches that yield

Commit 58908b82, by the same method on other machines. It had 15,185 handoffs, no wrong answer and no failure. **The handoff took 227 ms at p50, which is 3.3 times the limit, and 900 at p99, which is 7.3 times.**
The runs are no controlled comparison: only the first measured a large landing, its build was less optimized, and these hosts took 3.3% of the agents' CPU time instead of 1.3%.

| Phase | p50, ms | p90 | p99 | The last | Fastest 90%: mean ms | Cores busy, of 2 | A task waited for a CPU; the disk | Network; disk, kB | Slowest 1%: mean ms | Searches running | Its CPU time taken by the host |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Waiting for a free agent, at both ends | 1 | 3 | 14 | 5,172 | 2 | | | | 144 | | |
| Edit | 3 | 11 | 44 | 568 | 5 | 1.3 | 37%; 4% | 0; 14 | 16 | 6.5 | 44% |
| Commit or merge, and push | 45 | 102 | 265 | 1,832 | 55 | 1.2 | 36%; 7% | 4; 443 | 293 | 2.6 | 20% |
| Notification | 4 | 8 | 23 | 128 | 5 | | | | 15 | | |
| Fetch and checkout | 92 | 194 | 396 | 1,541 | 97 | 1.3 | 35%; 4% | 15; 487 | 380 | 4.5 | 27% |
| Reading 25 files | 11 | 25 | 101 | 538 | 13 | 1.2 | 39%; 21% | 1; 31 | 86 | 6.4 | 31% |
| `git status` | 49 | 88 | 281 | 1,628 | 52 | 1.3 | 34%; 1% | 2; 226 | 305 | 6.7 | 28% |
| **The handoff** | **227** | **421** | **900** | **5,521** | **230** | | | | **1,487** | | |

**The machines are still computing.** Of the fastest 90%'s 230 ms, 19 were waits for a hub or a peer, and in 11 a task waited for the disk. An agents' machine was 35% busy, and a hub's 21%.
With the corrected repository, the leader stayed, and no hub used more than 0.8 cores or 754 MB.

**The last ones are now mostly on slow machines.** Each handoff counts in the first row that applies:

| Cause | Of the slowest 152 | Of all 15,185 |
|---|---|---|
| A merge that conflicted, which takes 782 ms at p50 | 31 | 34 |
| The hosts took over 15% of its machines' CPU time. Searches pile up there: one machine received 31 of the 152 | 86 | 1,526 |
| About two or more searches ran | 30 | 2,571 |
| A merge without a conflict | 5 | 1,159 |
| None of these; such handoffs took 204 ms at p50 and 469 at p99 | 0 | 9,895 |

With four or more searches, a handoff now takes 569 ms at p50 instead of 4,574. The searches pay for that on the overloaded machines: their p50 fell from 5.3 s to 3.5, their p99 stayed at 28 s, and the slowest rose from 54 s to 103.

## The same change, side by side

One idle host simulated six shared machines, in three alternated runs of 100 s after 45 s of warm-up, with 160 to 213 handoffs each. No answer was wrong.

| Measure, ms | 5d4782e7 | 7234e40c |
|---|---|---|
| Handoff, p50 | 654, 653, 695 | 142, 141, 161 |
| Handoff, p99 | 2,424, 1,650, 1,825 | 457, 540, 450 |
| To the checkout, p50 | 152, 144, 139 | 106, 104, 116 |
| To the checkout, p99 | 1,230, 352, 638 | 430, 490, 411 |
| `git status`, p50 | 476, 466, 537 | 32, 34, 38 |
| A new sandbox, p50 of 4 to 6 | 2,034, 1,908, 2,099 | 310, 300, 397 |
| A search, p50 | 4,481, 4,444, 4,566 | 3,520, 3,901, 5,161 |
| A search, p99 | 8,113, 16,203, 9,881 | 7,769, 9,465, 17,762 |

So the untracked cache is nearly all of the gain. The searches, and the p99 to the checkout, show none beyond the runs' spread.

## What stands in the way

| Cost, of the fastest 90%'s 230 ms | Measured | Limit | What would remove it |
|---|---|---|---|
| The receiver's `.git` | 57 | 12 | Each tree hashes and writes the same tree objects of `main`, and each changed file's stat data reads its length from the store ([profile](git-index.md)). A leaf could do both once for all trees. A profile showed [other costs first](git-index.md#the-fleets-updates) |
| The sender's `.git` | 32 | 0 | It writes the 7 MB index for three files before the commit's answer, although the receiver needs only the push. An earlier answer would let the sender's next git command see an old index. It has [become cheaper](git-index.md#the-fleets-updates) |
| `git status` | 52 | 31 | Only a smaller index, which git's format does not allow without a split or sparse one |
| The checkout's other stages, and the reads | 41 | 10 | Expiring the kernel's entries, and a round trip for each request of a read ([profile](mounted-handoff.md)) |
| The sender's scan | 16 | 2 | Three fsyncs and 1,200 system calls, none of which grows with the tree ([profile](mounted-handoff.md#the-senders-scan)) |

Even without any of the four causes above, the p99 is 469 ms, so these costs come first. The p99 of 250 ms also needs a conflicting merge ten times as fast, and a search whose CPU time fits a machine with half of its cores.

## The third table: a cheaper index, on worse hosts

The build had [the index written from ranges](git-index.md), the cheaper conflicting merge and [the mount's changes](mounted-handoff.md). It ran by the same method for 180 s, with 13,001 handoffs, no wrong answer and three failures.
**The handoff took 223 ms at p50 and 13,621 at p99.** These hosts took 7.6% of the agents' CPU time instead of 3.3%, and 16% of the hubs', so the run shows neither a gain nor a loss of the code.

| Mean of the fastest 90%, ms | Second table | Now | Limit |
|---|---|---|---|
| The receiver's `.git` | 57 | 52 | 12 |
| `git status` | 52 | 54 | 31 |
| The sender's `.git` | 32 | 25 | 0 |
| The sender's scan | 16 | 19 | 2 |
| The handoff | 230 | 232 | 69 |

A conflicting merge took 544 ms at p50, for 33 of them.

So we also compared the builds on one idle host with six shared machines, in three alternated runs of 70 s with 105 to 137 handoffs each. No answer was wrong. The medians fell a little, and neither the p99 nor the searches changed beyond the runs' spread.

| Measure, ms | b3ee75b0 | 278e9cbd |
|---|---|---|
| Handoff, p50 | 164, 136, 130 | 120, 131, 124 |
| Handoff, p99 | 377, 351, 353 | 279, 445, 316 |
| The receiver's `.git`, p50 | 41, 30, 28 | 24, 25, 25 |
| The sender's `.git`, p50 | 21, 17, 18 | 12, 13, 13 |
| A new sandbox, p50 of 2 to 7 | 409, 342, 342 | 305, 308, 289 |
| A search, p50 | 3,602, 5,506, 3,567 | 3,349, 3,735, 4,139 |

**On the cluster, all of the slowest 130 involved one of the 30 machines that lost over 15% of their time,** and they spent 28 of their 29 s waiting for a free agent. An agent takes no work during its search, and a search there took 8.9 s at p50 and 101 s at p99.
The workload gives a machine 6.5 searches a minute whatever it completes, so below some speed all 13 agents are searching. [Yielding](search-scheduling.md) protects a handoff's CPU time, but not its agent.
Between the other machines, the handoff took 207 ms at p50 and 798 at p99.

So the bottleneck of the tail is a search's CPU time through FUSE, 48 µs for each file against 15 for plain ones. Until that falls, a machine needs about a core of slack.

[The fourth table](full-size-0.7.0.md#3000-agents) is of 0.7.0.
