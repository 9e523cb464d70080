# The benchmark's handoff ends with git status, and runs on one host

## The problem

The fleet benchmark gave a p99 of 580 ms for receivers that lived for ever, never ran git and read 25 files. In 150 public traces of coding agents (AgentCgroup), 75 to 84% of the sessions
searched the whole tree, after a median of 7 to 11 s. In the last 6,000 commits of four projects, those of over 100 paths had 22 to 73% of the changes; the workload had none.
With `--receiver-command 'git status'`, 0.4.0 took 1,280 ms at p50 and 4,812 at p99, against 106 and 498 with an unread `.git` and 108 and 537 without one.
A run also needed 243 machines, and its stages did not add up to the handoff.

## One host

| Option | Result |
|---|---|
| Threads of the load generator, with `taskset` | No memory limit, so 13 plain trees stay cached and a search looks fast |
| The whole generator in the cgroup | Its model holds 620 MB of files, and its wire clients take the agents' cores |
| **A process for each machine, in a cgroup; hubs, model and wire clients outside** | Chosen. It runs the same code as a real machine |
| One shared machine that hands off to itself | Sender and receiver have one leaf, so nothing crosses a hub. `--shared` therefore starts two |

The clones run before the limits apply, since 13 of them on two cores would take minutes. Daemons size their thread pools at their start, so they restart afterwards.
The warm-up lets the trees fall behind `main`; without it the first checkouts are tiny. A machine has only 19 handoffs a minute, so a short run's p99 is its maximum.

Hubs, daemons and mount servers detach. A list of pid files misses whatever a failed clone started, so a supervisor process is a child subreaper and kills its own children.
It must be a separate process, because it reaps every child.

## The checks

| Answer | Too weak or too slow | Chosen |
|---|---|---|
| `git status` | "It is clean" passes a stale `.git`, and a monitor that never reports anything | Also the branch, and the task's first file in `HEAD`. After the load, each tree must list a new file and an edit that keeps the size |
| A search | Searching the model for each result reads 620 MB 1,500 times a minute in a whole fleet | One pattern for all searches, and a sum of line hashes that each landing updates. It sees a stale file in about one case of three, so the count of files is compared too |

A searching agent takes no other work until its search ends, since the result would otherwise have no single right value.

## The stages

A stopwatch assigns every interval to a stage, and the rest of a request to `other`, so the sum is exact. The suspected gap was the check for masked paths, at 15 to 81 ms.
**That guess was far too small:** `commit.other` and `checkout.other` were 42 to 44% of a plain handoff. The update of `.git` runs after a command has built its `timings`.
Both have stages in 0.6.0, `tree_masks` and `git`. Reading git's index is still inside `checkout.wait` and, by the code, `commit.scan`; the wait was 239 ms at p50 in one small run.

## The baseline

0.5.0's release build, with `weir-bench fleet local --warm-up 45 --duration 120` of commit `4cc84421`. 32 AMD EPYC cores, Linux 6.18, ext4, git 2.47.3, ripgrep 13. No completed run had a failure or a violation,
and each had one large landing. Times are p50 / p99 in ms; the p99 is also the maximum. A hub stored 277 to 328 MB, a plain machine 15.3 to 15.4 GB, and a shared one 3.3 GB.

| Configuration | Round; seed | Handoffs | Handoff | Its worst minute | To the checkout | Search | New sandbox (count) | Its removal | Wire landing |
|---|---|---|---|---|---|---|---|---|---|
| Plain, no searches | 1; 22549 | 43 | 2,678 / 6,834 | 2,597 / 6,834 | 1,953 / 4,380 | | None | | 36 / 408 |
| | 2; 16901 | 39 | 27,277 / 44,873 | 32,528 / 44,873 | 13,373 / 32,619 | | 62,736 / 71,154 (4) | 50,632 / 88,142 | 104 / 2,812 |
| | 3; 27797 | 47 | 3,119 / 8,446 | 3,660 / 8,446 | 2,326 / 4,846 | | 18,785 / 21,970 (2) | 27,664 / 43,329 | 27 / 423 |
| Plain | 1 | Stopped | | | | | | | |
| | 2; 6017 | 35 | 8,576 / 18,730 | 12,943 / 18,730 | 5,337 / 12,224 | 40,621 / 46,336 | None | | 102 / 2,956 |
| | 3; 7679 | 46 | 6,707 / 34,863 | 19,636 / 34,863 | 4,314 / 28,880 | 50,539 / 75,180 | 47,752 (1) | 74,295 | 30 / 419 |
| Shared | 1 and 3 | Stopped | | | | | | | |
| | 2; 5011 | 91 | 16,663 / 45,522 | 24,601 / 45,522 | 9,135 / 30,546 | 26,160 / 62,769 | 20,286 / 31,264 (2) | 2,006 / 2,724 | 196 / 2,930 |

| Share of the handoff, % | `git_status` | `checkout.other` | `commit.other` | `commit.scan` | `checkout.wait` | `checkout.tree_files` | Both queues |
|---|---|---|---|---|---|---|---|
| Plain, no searches | 30, 45, 32 | 26, 12, 23 | 18, 8, 19 | 9, 5, 8 | 7, 3, 8 | 5, 2, 5 | Under 2, 22, under 2 |
| Plain | 34, 35 | 23, 13 | 16, 11 | 10, 5 | 6, 3 | 5, 3 | Under 2, 26 |
| Shared | 41 | 12 | 9 | 4 | 3 | Under 1 | 29 |

**What went wrong.** To save time, each round ran the three configurations at once, each with 12 hubs, on 10 or 12 cores of its own and one disk.

- The guess that they would hardly interfere was wrong: in round 2 the wire clients' landings, which use no agent's core, had a p99 near 3 s in all three. Smaller runs alone gave 33 to 37 ms.
- The guess for the set-up was 80 s, and it took 103 to 179. Three runs then reached a limit of 400 s and were stopped, so the missing runs are probably the worst. Where their last minute went was not recorded.
- Four new sandboxes in two minutes, with their removals, coincide with the tenfold handoff of round 2. Their effect was not separated from the disk's.

So these runs show the order of magnitude and the stages.

### One configuration at a time

The same command without searches, on an otherwise idle host with 32 AMD EPYC cores, and builds without LTO. 0.5.0 alternated with `c11a545d`, which has the rules that closed the known losses and no speed work.
No run had a failure or a violation. Times are p50 / maximum in ms.

| Build; seed | Handoffs | Handoff | To the checkout | New sandbox (count) | Its removal |
|---|---|---|---|---|---|
| 0.5.0; 28074 | 35 | 4,207 / 8,849 | 3,042 / 5,906 | 19,888 / 34,544 (3) | 37,129 / 43,589 |
| 0.5.0; 10923 | 50 | 5,490 / 13,770 | 3,623 / 10,984 | 47,006 (1) | 18,228 |
| 0.5.0; 7137 | 38 | 2,490 / 7,662 | 1,883 / 4,471 | 14,294 / 16,523 (2) | 25,772 / 41,442 |
| `c11a545d`; 31776 | 29 | 3,905 / 7,911 | 3,260 / 7,149 | 23,230 / 26,825 (3) | 22,612 / 42,215 |
| `c11a545d`; 4450 | 37 | 1,801 / 3,276 | 1,431 / 2,531 | None | |
| `c11a545d`; 11820 | 31 | 1,972 / 5,901 | 1,497 / 4,543 | 14,797 (1) | 14,581 |

The rules made a handoff no slower. The runs show no gain either: the fastest had no new sandbox, whose clone and removal take the machine's two cores for half a minute.

### Shared leaves, after the first speed work

`--shared`, on the same kind of host. 0.5.0 alternated with `44b73bac`, which has the spliced index, the hook, shared packs and objects, and a token for each tree. Their separate gains are in their own entries.

| Build; seed | Handoffs | Handoff | To the checkout | Search | New sandbox | Its removal | A daemon's cores |
|---|---|---|---|---|---|---|---|
| 0.5.0; 26620 | 77 | 11,527 / 42,141 | 8,668 / 35,094 | 43,022 / 108,296 | 37,508 / 40,757 | 966 / 2,032 | 1.04 |
| 0.5.0; 13804 | 73 | 22,995 / 76,168 | 19,450 / 65,205 | 29,067 / 128,732 | 31,193 / 62,695 | 634 / 787 | 0.97 |
| 0.5.0; 18445 | 71 | 15,670 / one failed | 12,965 / one failed | 70,747 / 113,704 | 59,360 / 145,987 | 927 / 2,075 | 1.02 |
| `44b73bac`; 11436 | 67 | 667 / 2,329 | 147 / 1,601 | 5,033 / 10,254 | 1,490 / 1,524 | 32 / 34 | 0.09 |
| `44b73bac`; 31289 | 71 | 579 / 1,667 | 130 / 542 | 4,414 / 14,935 | 1,648 / 2,109 | 40 / 60 | 0.09 |
| `44b73bac`; 27514 | 75 | 517 / 1,375 | 115 / 353 | 4,031 / 11,409 | 1,910 / 2,384 | 29 / 36 | 0.08 |

0.5.0 saturates the machine's two cores, so most of its time is probably queueing; in the failure, no agent was free for 60 s. Its runs also waited 24 to 78 s for the host's CPUs, against 2 to 6.

| Stage of `44b73bac` | p50 | Maximum |
|---|---|---|
| `git_status` | 400 to 540 | 1,118 to 1,621 |
| `checkout.git` | 42 to 52 | 182 to 238 |
| `commit.git` | 18 to 20 | 45 to 119 |
| `checkout.tree_files` | 9 to 14 | 104 to 127 |
| `commit.scan` | 10 to 11 | 83 to 342 |

With [the untracked cache](fsmonitor.md), a mounted `git status` had taken 29 to 41 ms on an idle machine. It was removed for a wrong answer, so a safe form of it is the next step.

### Plain trees, after the speed work

One run of `f66eae7b` with `--search-share 0` and the seed 23046, on the same kind of host, which made it wait 29 s for its CPUs. Its 28 handoffs took 361 ms at p50 and 4,420 at most, and 174 and 4,249 to the checkout. No answer was wrong.

| Stage | Share, % | p50 | Maximum |
|---|---|---|---|
| `git_status` | 31 | 175 | 911 |
| `checkout.tree_files` | 22 | 44 | 1,704 |
| `conflicting_merge`, which one handoff had | 17 | | 3,494 |
| `checkout.git` | 11 | 48 | 516 |
| `commit.scan` | 5 | 11 | 423 |

The median is bound by git's [listing of 5,000 directories](untracked-cache.md). The tail probably comes from the two new sandboxes: creating a plain tree took 7 to 9 s of the machine's two cores, and removing one 19 to 21 s.
Of the two slow handoffs that were examined, one ran during a creation, and the other beside 280 MB of disk traffic. A smaller run on a busy host had no new sandbox, and took 291 ms at p50 and 599 at most, and 115 and 375 to the checkout.
It had `--hubs 3 --agents 4 --fleet-agents 900 --sandbox-share 0`, and checkouts of up to 2,789 files, so it does not show that the target is met.

## Beside stock git

| Choice | Reason |
|---|---|
| git is the model | Ignore rules, attributes and submodules of an arbitrary history then need no second implementation |
| A linear copy of the history's end | Importing all of Django takes 88 s. A short history also favours git |
| git's fetch of `main` and its repacks are not timed | weir's leaves follow `main` in the background too |
| Worktrees of one repository; one `git daemon` without TLS | git's cheapest configuration |

Django, 0.5.0, three runs of 30 measured handoffs on a busy machine with Xeon cores. Each cell is p50 / maximum in ms.

| Receivers | git's handoff | weir's | git's with a search | weir's |
|---|---|---|---|---|
| Plain | 1,052 / 1,589 | 662 / 838 | 1,247 / 1,763 | 792 / 1,042 |
| | 1,053 / 2,695 | 754 / 1,148 | 1,182 / 2,965 | 906 / 1,466 |
| | 1,162 / 2,332 | 703 / 1,570 | 1,321 / 2,498 | 876 / 2,024 |
| Shared | 910 / 1,712 | 661 / 892 | 1,047 / 1,886 | 886 / 1,205 |
| | 1,068 / 1,882 | 916 / 1,406 | 1,188 / 2,301 | 1,170 / 1,832 |
| | 1,169 / 3,552 | 827 / 1,117 | 1,329 / 4,647 | 1,093 / 1,420 |

git was 2.47.3. The benchmark enables the file system monitor of a git that has one, which was not run, and which should lower git's times.
