# A thousand trees on one leaf

## Problem

The target is 1,000 agents on 32 cores, each with its own token, with a handoff p99 of 250 ms. It had never been run. `weir-bench fleet local --shared --search-share 0 --agents 1000` did not even finish its set-up:
on an idle machine, two leaves added their 2,000 trees in 75 s, and then ran about one `git status` a second each.

## What broke, in order

| Cause | How it showed | Change |
|---|---|---|
| `pre_exec` made the daemon fork for each mount server | By reading. A fork copies all page tables, and then each written page faults. `worktree add` had grown from 112 to 1,160 ms with the trees | posix_spawn(3). The child detaches itself. Not measured alone |
| Each tree has six mounts, and `/proc/self/mountinfo` prints all | With 1,000 trees of 3,000 files, on a busy machine: 1.7 MB and 64 ms for one read. git's hook and the server of git's settings read it at each call, and the daemon for each connection. 167 of a `git status`'s 203 ms passed before it looked at a file. Past its 500 ms the hook gives up, and git examines every file, which adds load | Above 32 KiB, listmount(2) and statmount(2) give only the tree's own mounts |
| A pull waited until no manifest at all was being fetched | In that run pulls took 29 s at p50, while the hubs used 0.2 cores and the daemon 2 | It waits only for manifests that can add to the scope. In the protocol test, a pull ended only after a stream of 60 handoffs, and now during it |
| From the fourth outstanding manifest on, fetches lose their closure form | `checkout.wait` took 5 s at p50. Each fetch then needs a round trip for every commit of its task, so more are outstanding | Up to 12 awaited manifests keep it. Ten concurrent handoffs of four commits request 10 references instead of 80 |
| glibc has eight arenas for each core, and a busy daemon is never trimmed | 8.8 GB after adding 750 trees, and 1 GB once trimmed | One arena for each core, and at least 16 |

The third and fourth were found by reading, and confirmed in virtual time. The run that pointed to them shared its machine and disk with builds, so their share of its waits is unknown.

## What the changes gain

| Measure | Before | After |
|---|---|---|
| The mount table alone: `weir status` in a tree of 1,000 files beside 6,000 mounts, on two reserved cores; medians of three alternated rounds | 59, 62, 64 ms | 10, 10, 10 |
| All but the fork: two leaves of 500 trees and 3,000 files, each on 10 cores, at the fleet's rate; the set-up | 183 s | 48 |
| Its handoffs, p50 and p99 | 27 s; 263 failures | 1,047 and 2,847 ms; none |
| Its pulls at p50; a daemon's cores and memory | 29 s; 2.0; 1,463 MB | 312 ms; 1.0; 366 MB |

The last three rows are one run each, on a machine with a load average of 100 to 220 whose disk served builds too. The later build also has git's untracked cache and other work, so they show only that the collapse is gone.

## The full size

These are two leaves of 500 trees and 60,000 files, each on 14 cores of an idle machine with Linux 6.18, for 30 s after a warm-up of 15. [The command](../../docs/performance/mounted-trees.md#1000-agents-on-32-cores) takes 134 to 153 s,
so only three of six planned runs fitted into the time on that machine. They ran in this order, with different seeds, and none had a failure or a violation. Both builds have all the changes above, and one run cannot show a gain between them.

| ms, p50 / p99 | 29c7fd58 | c4165b8b | 29c7fd58 |
|---|---|---|---|
| Handoffs; the set-up | 781; 68 s | 703; 61 s | 690; 64 s |
| **Handoff** | 199 / 528 | 159 / 266 | 178 / 338 |
| `git_status` | 45 / 84 | 39 / 67 | 42 / 82 |
| `checkout.git` | 36 / 149 | 28 / 61 | 32 / 84 |
| `commit.git` | 22 / 129 | 18 / 42 | 20 / 54 |
| `read` | 22 / 56 | 17 / 44 | 19 / 48 |
| `commit.scan` | 16 / 62 | 15 / 42 | 17 / 55 |
| `checkout.wait` | 9 / 58 | 7 / 23 | 8 / 36 |
| `commit.durable` | 4 / 20 | 3 / 11 | 4 / 17 |
| The slowest 1%: their mean, and the machine's waits for a core and for the disk meanwhile | 600; 181; 111 | 305; 87; 39 | 367; 78; 166 |
| A daemon's cores and MB | 2.2; 904 | 1.7; 878 | 2.1; 903 |

## What stands in the way

**The target is missed in all three runs.** git's three stages are 53 to 55% of a handoff, while the hubs' acknowledgement is 1% and the wait for the manifest 5 to 6%.
The slower runs differ most in the updates of `.git` and in the wait for the disk. A checkout changed only about 500 files at p50, and a longer run, whose trees fall further behind, would change more.

The earlier run with 3,000 files, on a busy machine, waited for the disk: one fsync of a tree's journal took 33 ms at p50, tasks waited for I/O 59% of the time, and a daemon used one core.
By strace, a `commit --push` makes 10 fsyncs and a checkout 5, and the maintenance of git's packs adds 6 to each. With task starts, 1,000 agents need about 1,000 a second.
By calculation, they also replace git's index of 6 MB over 50 times a second, and the kernel writes back each that lives for 30 s. `.git` is derived, so its fsyncs are the ones to remove or to batch across trees.
At 12 descriptors for each connected tree, a limit of 20,000 allows about 1,600.

## What the history checker found

With a token for each tree, `merge --all-heads` of a neighbour's unpushed head failed only in its write, after 5 s whatever `--timeout` said. The error then named the merge as possibly published, although nothing was stored.
It now waits before it merges. That wait's error also had the neighbour's commit as its `id`, which callers take for their own.

The checker's first rule, that every hub names the token, was stricter than the documented one: a hub that fetches a commit while both acknowledging hubs are down names none.
A second model's review confirmed that, and that a wrong name on any hub, or none on all, still fails. The checker records only a hub's first listing of a commit, so it does not see the name arrive with the pushed batch later.
It would therefore miss replicas that never get the name. `pushers.rs` in the end-to-end tests covers that.

## Options for the mount table

| Option | Verdict |
|---|---|
| Give each simulated agent a mount namespace, as real sandboxes have | It would hide the cost from the benchmark, while a host's own commands still pay it |
| Cache the daemon's table until poll(2) reports a change | A new sandbox changes it every second, and the hook is a new process each time |
| Always use listmount(2) | A seccomp filter may kill a process for a system call that it does not know. A sandbox's table is small anyway |
| **Read 32 KiB, and switch if there is more** | Chosen. Linux before 6.8, and a plain tree on the file system that holds the mounts, still read all |

## Wrong guesses

- A lock that serializes trees. `checkout.tree_lock` stayed under 1 ms at p99 even in the collapsed runs.
- The leaf's one driver thread. It used 0.3 cores at the rate of 1,000 agents.
- The set-up's first 200 s were not the product's daemon: `token create` takes 0.1 s under the cluster directory's lock. The benchmark now pushes all tokens at once.

## A new sandbox

With 60,000 files on a busy machine, `worktree add` takes 410 to 440 ms, and the first `git status` 36 to 50. Under strace, the update of `.git` is 55% of the first.
The rest is 15% for the checkout, and 28% for the token, the tree's state and the server's start. The command makes about 55 fsyncs, nearly all in series.
A tree is deleted after a crash until its record is complete, so one round of concurrent fsyncs before that record would do. That is not built: each creating function syncs for itself, and also serves trees that have no such record.
