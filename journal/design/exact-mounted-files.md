# Serving a mounted tree's files exactly

## Problem

0.6.0 [passed edits through](shared-content.md) to their backing files, and the files of a search to the leaf's shared objects. Testers (models) found five results that a plain directory never gives:

| Result | Why passthrough has it |
|---|---|
| [A reader misses writes and locks](../bugs/working-trees/reader-misses-writes-after-many-opens.md) | An inode has one backing file while it is open, so a writer beside a reader of the object needs a new inode |
| [`O_SYNC` and `msync` confirm what a power loss drops](../bugs/working-trees/synchronous-write-lost-in-power-loss.md) | The server gets no fsync |
| [`F_SETFL` cannot clear a flag](../bugs/working-trees/passthrough-keeps-open-flags.md) | The backing file keeps the flags of the `open` |
| [A mapping loses its lock and keeps the mtime](../bugs/working-trees/mapping-loses-lock-and-mtime.md) | It refers only to the backing file |
| [`git status` changes ctimes](../bugs/working-trees/git-status-changes-ctime.md) | The server cannot see a store |

## Options

Only the last was built. The times are [the earlier prototypes'](shared-content.md#how-a-stored-file-is-served), for a tree's first and its repeated search of 60,000 files; passthrough took 2.3 and 1.8 s.

| Option | Verdict |
|---|---|
| Guess better which thread searches | No count of opens shows that a program will take no lock and keep no file open |
| Pass only edits through, and patch each case | A sync at `open` would fix the second row. The mode belongs to the inode, so a later `O_APPEND` description cannot opt out, and the fourth row has no patch |
| Direct I/O for a search, answered from the object | Exact, and no tree would cache a copy. But each search needs a `read` request for each file and one for its end; a first search with `read` requests took 5.3 s. |
| **The tree's page cache, which `open` fills from the object** | Chosen: 3.4 and 1.7 s. The kernel has one inode and one set of pages for each file, and keeps all locks itself |

That deleted the split of inodes, the server's table of `flock` locks and the read-only mount of the objects. The guess about searches remains for decoding ahead and for scheduling, where it affects only time.

## Costs

These are three alternated runs of `weir-bench working-loop mount --no-git --round-count 1 --file-count 15000` on two cores and a tmpfs, in ms. The machine's other cores had a load of about 240,
and the new build was an optimized debug build against 0.6.0's release build, so only large differences count.

| Step | Passthrough | Page cache |
|---|---|---|
| The leaf's first search | 2,781; 2,590; 2,223 | 3,680; 3,283; 3,454 |
| A tree's first search | 2,064; 1,501; 2,830 | 3,588; 4,405; 2,984 |
| Its second | 1,785; 974; 1,034 | 797; 894; 702 |
| A search after a checkout | 1,625; 1,142; 1,832 | 2,071; 1,130; 1,959 |
| Writing a build directory | 3,218; 1,736; 1,316 | 2,590; 2,535; 10,675 |

- Each tree caches its own copy of what it reads. With 13 trees of 0.8 GB in 8 GB, 0.5.0's searches were therefore all first ones.
- Each write is a request.
- A killed server loses unsynced stores into edits too, which passthrough kept. Their files are marked.

## Making searches cheaper again

The targets are 30 µs of CPU time for each file, and in the fleet 2.5 s at p50 and 6 s at p99. **The first is missed, and the second was not measured at full size.**

These are ripgrep searches of 60,000 files on two reserved cores of a busy host. CPU time is that of both cores, in µs for each file. The host took between nothing and half of the cores' time, so wall times vary twofold.

| A search, before the changes | µs | Requests beyond an `OPEN` and a `RELEASE` for each file |
|---|---|---|
| Plain files | 18 | |
| Repeated | 37 to 44 | None, or 5,000 `GETATTR` after a listing |
| After a checkout of 1,000 files | 48 to 49 | 1,820 `READDIRPLUS`, 1,640 `GETATTR` |
| A tree's first | 96 to 101 | 20,003 `LOOKUP`, 10,002 `READDIRPLUS`, 1,444 `READ` of large files |
| After an eviction, in one profiled run | 127 | A `READ` for each file, and those of a first search where the inodes are gone too |
| The leaf's first | 190 to 207 | Those of a tree's first. The daemon also decodes every blob |

| Change, both in commit f050922c | Its own gain |
|---|---|
| **`open` reads and stores the object without the state's lock, and without a `stat` before.** Only the file's other users wait | A tree's first search: 96 to 101 µs became 86 to 88, in four runs each. On a quiet host: 5.5 and 5.9 s became 5.6 and 5.1 |
| **After a `READ`, a search's next 32 files are stored at their `open`.** The kernel reports no eviction, but evicts in the order of the reads | With the first change, a search after an eviction: 4.2 and 4.7 s became 3.0 and 3.9 on a quiet host, and 13.7 became 4.6 on a contended one |

Then 13 trees shared a cgroup of 8 GB, and each was searched once. 24 searches of random trees followed, one at a time, each after a checkout of 1,000 files. These are three alternated runs.

| | p50, ms | The slowest | Mean µs |
|---|---|---|---|
| Before | 3,284; 2,945; 1,936 | 8,792; 6,768; 3,801 | 92, 74, 63 |
| After | 2,386; 2,253; 2,110 | 5,051; 3,294; 3,022 | 66, 69, 62 |

`fleet local --shared --machines 6 --hubs 3 --warm-up 25 --duration 35` showed no gain. Its searches took 25.4, 7.4 and 7.3 s at p50 before, and 11.6, 4.2 and 7.5 after.
**The slowest of 31 was worse in two runs:** 44.4, 10.5 and 13.1 s became 27.8, 18.1 and 24.0. In so short a run, the slowest are probably those that overlap their leaf's first.
Four such searches, 1 s apart, did not show that difference: the slowest took 17.0 and 17.9 s before, and 17.9 and 18.4 after, with the same CPU time.

### What lost

Commit 6ac700ff has these prototypes, and [those for the threads](search-scheduling.md#uncached-searches).

| Prototype | First search, µs | Repeated | Verdict |
|---|---|---|---|
| The product, in the same runs | 86 to 88 | 40 to 51 | |
| No `OPEN` and no `RELEASE`: the server answers the first with `ENOSYS` | 103 to 126 | **19 to 25** | Not exact, see below |
| Drop a file's pages at its `RELEASE`, so that no tree keeps a copy | 92 to 99 | 83 to 90 | As slow as an evicted tree. The notification also invalidates the attributes |

| Prototype | First search: µs without; with, in three alternated pairs | Verdict |
|---|---|---|
| Store a directory's other files at its first `open` | 80, 83, 95; 87, 88, 96 | No gain. I expected one from the processor's caches |
| Store from one mapped file, as if the objects were packed | 80, 83, 95; 79, 81, 84 | An upper bound, since it had no index. It would need a shared index and another eviction |

Direct I/O was not built. It needs a request for each `read` call, also for the one at the end, where a store needs none.

### What stands in the way

**The two requests.** They are 20 of a repeated search's 40 µs: about 10 for wakeups and context switches, and most of the rest for the four calls on `/dev/fuse`. Only the prototype without them meets the target.
But the kernel then skips them for the whole connection and for every access mode, and sends nothing for `mmap` or a store. So the server cannot know that a file may be mapped, and three guarantees rest on that:

| Guarantee | Without `OPEN` |
|---|---|
| After a killed server, [each file that may have lost a store is marked](lost-pages.md#stores-through-a-mapping) | The stores of the last second would be lost silently |
| [A store needs no daemon and no disk space](../bugs/working-trees/full-disk-drops-mapped-store.md) | The copy would be made in the writeback again, which can report no error and blocks `munmap` |
| A commit has every store | Only an fsync of each mapped file waits for its pages, and the server would not know those files |

I found no other signal of a writable `open`. A read lease gives one, but needs an open file for each cached inode, and fails an `O_NONBLOCK` writer. fanotify's permission events cover all opens or none.
The kernel's permission check sends no request for root.

**A copy for each tree.** A searched tree takes 0.75 GB of pages and 0.11 GB of inodes, so the pages of about eight fit in 8 GB. In the profile of an evicted one, the store took 8% of the two cores,
reading the object 7%, listings 5% and reclaim 3%, and 18% was [idle](search-scheduling.md#uncached-searches). Only passthrough shares pages among trees.

**The leaf's first search** takes 7 to 9 s alone. Decoding every blob ahead would take 0.75 GB on leaves that nobody searches.
