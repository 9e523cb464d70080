# One copy of the content for a leaf's mounted trees

## Problem

Each mount had its own page cache. Thirteen trees of 0.8 GB do not fit in 8 GB, so a search of 60,000 files took 11 s at p50 and 24 s at most, and took the cores from the machine's handoffs.
Each first read was also a request to the server and another to the daemon, which decoded the blob again. Writing 10,000 files took 4.3 s.

## Prototypes

Small C programs compared the kinds of tree first, on two cores, with 13 trees in a cgroup of 6 GB. They had no log, decoding or hash check. Times are medians, in ms.

| Kind | Checkout of 4,800 files and 25 reads | Search | Why not |
|---|---|---|---|
| Plain files of 0.5.0 | 342 | 6,095 | A copy for each tree |
| Mounts of 0.5.0 | 120 | 8,313 | The same |
| **FUSE passthrough onto shared objects** | 36 | 2,060 | |
| The same, with a polling server | 35 | 1,524 | It tripled the time of the 25 reads on busy cores |
| FUSE without `open` requests | 37 | 2,360 | A copy for each tree, and the server cannot see a writable `open` |
| An overlay that is switched in place | 37 | 1,213 | Changing a mounted layer is undefined, renaming a directory fails, and a checkout after a search took 250 to 360 |
| Hard links; reflinks | 119; 330, for the checkout of one tree | | A write changes the other trees; no shared pages |

Uncached objects on disk made a first search take 10.9 s, so they are in memory.

## Where the objects live

| Option | Verdict |
|---|---|
| A directory in `/dev/shm` | It outlives a deleted leaf, and a container allows 64 MB there |
| A tmpfs mounted in the leaf | One more mount to clean up, and sandboxes inherit it |
| A sealed memfd for each object | 60,000 descriptors, and a request to the daemon for each tree's first `open` |
| **A tmpfs that is never attached** | Chosen. The daemon sends its descriptor to each server, and the kernel frees it with the last one. A pipe tells the servers that the daemon has ended |

The daemon does not see reads, so it evicts by access time. A read-only mount leaves that time, so the server reads one byte through the writable mount if it is 30 s old.
I planned to decode blobs as the leaf follows `main`. At 40 new files a second, a search finds only a few hundred absent, so that was not built.

## How a stored file is served

0.7.0 [removed passthrough](exact-mounted-files.md), which this section chose.

The kernel binds an inode to one backing file while anything has it open. So with passthrough, a writer that arrives beside a reader needs a new inode, and the reader misses its bytes. 0.5.0 promises the results of a plain directory.
I therefore tried to avoid passthrough for stored files, by pushing the object into the tree's page cache at `open` with `NOTIFY_STORE`. The commit "Share decoded blobs among mounted trees, and pass edits through" has all four ways.
These are single runs on two cores of a machine with a load of about 100, so only large differences count. The objects existed already.

| ripgrep of 60,000 files, ms | A tree's first | Repeated | Then `stat` of all |
|---|---|---|---|
| 0.5.0, which has no objects | 14,026 | 1,524 | 1,793 |
| `read` requests, answered from the objects | 5,260 | 1,775 | 4,447 |
| Pages pushed at `open`, and kept | 3,437 | 1,715 | 110 |
| The same, and dropped at `release` | 3,667 | 3,975 | 4,301 |
| **Passthrough** | 2,314 | 1,782 | 3,662 |

With 13 trees every search is a first one, or else the pages must be dropped. Dropping them also invalidates the attributes, which costs a third request for each file. So pushing pages was about 1.5 times slower, and was removed.

**Chosen: passthrough only for a thread that is searching.** An editor, `tail -f` or a lock holder opens few files, and keeps the page cache and exact semantics. A search closes each file within microseconds, so a writer waits for that.
Only after 0.1 s does it get a new inode and `ESTALE`. The kernel's `flock` locks belong to an inode, so the server keeps them under the file's first node. A wrong guess about a search costs time, and at worst that split.

| Considered for the writer | Why not |
|---|---|
| Passthrough with direct I/O, on the same inode | A mapping still shows the object |
| Taking the object out of the directory, and writing to it | The edit would be in memory only |
| Waiting without a limit | A process that reads and then rewrites a file would wait for itself |

## What I had wrong

- **A mapping keeps its file open.** Under passthrough it refers to the backing file only, and the server gets `release` while the mapping lives. A test of the killed server found that. A commit now keeps an edit on disk
  while a lease shows any user, and each listing gives a file that may be mapped a new ctime. That also covers a process that goes on writing after its server was killed.
- **A file that is looked up alone is read next.** Updating git's index looks up every changed file, which then decoded all of them.
- **The kernel looks up a split file's path again.** Not after an `open` through `/dev/fd`. The new node therefore counts as cached, so that the next checkout invalidates its entry.

Passthrough also ends the loss of mapped stores with a killed server, for edits. A stored file that is opened for writing stays in the page cache, since copying at `open` would cost two fsyncs even if nothing is written.

## Result

[The figures](../../docs/performance/mounted-trees.md) are from three alternated runs on an idle machine. A tree's first search fell from 13 to 15 s to about 6, and writing 10,000 files from 4.3 s to 3.3. **Both targets are missed.**

A repeated search of a single tree got slower, from 3.3 s to 4.1: 0.5.0 read its own page cache, and passthrough registers a backing file at each `open`. That is the price of one copy. The case that it is for, 13 trees in 8 GB, was not run here.

On the busy machine, a ripgrep without output took 1.8 to 2.1 s when repeated, and plain files took half as long in the prototypes' runs as in this benchmark. I did not find out whether the machine or the output explains that.
In a profile, wakeups and context switches took 25% of the two cores, and 15% was idle.

| Threads that read requests | A repeated search, s, three runs on the busy machine |
|---|---|
| 1 | 2.5 to 3.2 |
| 2 | 2.3 to 2.5 |
| 3 | 2.0 to 2.1 |
| **4** | 1.8 to 2.1 |

I expected fewer threads to save wakeups. They do once they [preempt nobody](search-scheduling.md).
