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
so each new leader tried to close all of its million sources in one job, which the job's timeout ended. The generator now writes the leader's manifests. No release has written such a history, so that job stays unbounded.
