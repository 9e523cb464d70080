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
| Direct I/O for a search, answered from the object | Exact, and no tree would cache a copy. But each search needs a `read` request for each file and one for its end; a first search with `read` requests took 5.3 s. It is the next thing to measure for many trees in little memory |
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

- Each tree caches its own copy of what it reads. With 13 trees of 0.8 GB in 8 GB, 0.5.0's searches were therefore all first ones. That case was not run again.
- Each write is a request.
- A killed server loses unsynced stores into edits too, which passthrough kept. Their files are marked.
