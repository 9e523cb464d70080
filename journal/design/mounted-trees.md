# A working tree that FUSE serves

## Problem

Plain files cannot take a checkout of 4,500 files below about 135 ms on two cores, and each tree needs 0.7 GB and seconds to create. A mount that serves the manifest from the store only has to invalidate the kernel's caches. But it
defers the work to later reads, so a faster checkout alone proves nothing.

## Options

An earlier prototype outside the repository, on two cores and a pack without deltas, compared the ways to switch (ms, 4,500 files):

| Method | Time | Note |
|---|---|---|
| Decompress, hash and overwrite | 135 | The roofline of plain files |
| Hard links from a cache | 58 | An edit in place corrupts every tree |
| Reflinks | 471 | |
| overlayfs on a lower layer that changes | about 340 | Wrong: a shell inside keeps the old layers |
| FUSE: invalidate entries | 137 | |
| FUSE: `INC_EPOCH` | 15 | The next 20 reads took 560 ms |
| **FUSE: invalidate attributes only** | 29, or 11 with nothing cached | Writes were 12 times slower than on ext4 |

## A read-only prototype on weir's store

Commit 20273dc has a prototype of the last row in `weir-bench`, on `fuser`. It runs in turn with a plain tree without a watcher, in one process on two cores, on the same store, and checks that both give the same content.
There are 60,000 files, and each checkout modifies 4,500. This is one run on a machine with a load of about 65; times are in ms, as median (maximum) of three, or one sample.

| | Plain | Mounted |
|---|---|---|
| A new tree | 2,432 | 48 |
| Checkout, for an agent that reads few files | 122 (147) | 11 (14) |
| Reading 20 of the changed files afterwards | 0.4 | 2.5 |
| The first `grep -r` of the tree | 1,046 | 5,267 |
| Checkout, for an agent that has read everything | 200 (264) | 32 (59) |
| `grep -r` after that checkout | 1,542 (2,412) | 2,557 (3,724) |

Neither won everywhere, and that prototype could run neither a build nor the fleet. So I built the whole tree, and compared that.

## Who serves the mount

| Option | Verdict |
|---|---|
| The daemon | Its death gives `ENOTCONN` to every open file and current directory |
| The daemon, while another process holds `/dev/fuse` | It needs persistent lookup counts, idempotent retries of resent requests, and a patch to `fuser`'s handshake. A clone's store also lies below the mount, so a starting daemon would wait for itself |
| **A server for each tree, which asks the daemon for content** | Chosen. The daemon is then an ordinary user of the mount, so scanning, hashing, ignore rules and commits are the code of plain trees. It costs two more wakeups for each first read, and 25 MB |

The server knows nothing of manifests. A file is a reference to stored content or an edit, and the daemon compares the changed paths with its index. So `reset_state`, which following git needs, required no code for mounts.

Three deadlocks follow from one fact: a thread that waits for a request which the server has read cannot be killed. I designed them out, and did not observe them.

| Wait | Remedy |
|---|---|
| A killed daemon's thread waits for the server, and so keeps the socket open on which the server waits for it | The server gives up a request whose thread has `SIGKILL` pending |
| A killed server's thread waits for its own mount, and so keeps `/dev/fuse` open | Such threads have a descriptor table of their own |
| All of the server's threads wait for a daemon, which needs the root's attributes to start | One thread never waits |

## Where the edits live

| Option | Verdict |
|---|---|
| At their paths, with whiteouts, as in overlayfs | Renaming a directory copies everything below it, an update is not atomic, and unchanged files lose their mtimes in a new mount |
| **By number, with a log of every inode and entry** | Chosen. An update is one record with a marker, so a recovery reads no file. The names are lost if the log is, so damage before its fsynced length is an error, and nothing is deleted |

A checkout costs two fsyncs, the journal's and the log's; the second runs beside the notifications. A commit turns its files back into references with one more fsync, 0.8 ms at p50, while its push is under way.
So a mounted tree has no unsynced files of weir's and no background flush.

## Invalidation

The prototype kept each inode and invalidated its attributes, so an open file changed under its reader, which plain trees promise not to do. A changed file now gets a new inode, and its entry is expired.

A notification misses an answer that the kernel has yet to cache. The server therefore first takes the lock of each directory that was some thread's last. Without it the test of concurrent readers still passed five runs of 1,000 checkouts.
`answer_that_a_checkout_overtakes_is_not_cached` forces the race: the server holds back its answer to a lookup or a listing while a checkout runs. No stale file remains, and the test fails without the notifications.
It too passes without the server's own lock, on Linux 7.3: there the notification itself waits for the reader, in `fuse_reverse_inval_entry`. The lock stays for kernels that do not wait, of which none was tried.

I expected `syncfs` to deliver the stores that a process has made through a mapping. On FUSE it only queues them, and the first commit of the test missed its store. `FUSE_HAS_SYNCFS` would wait, but this kernel lacks it, and
answering `open` would cost every search a round trip for each file. The server now follows `syncfs` with a request of its own, and waits until each reader thread has been seen asleep. Without that last step one run in five failed.

## Build directories

The bind mounts of this section [lost writes, and were removed](../bugs/working-trees/mounted-build-directory-loses-writes.md).

A bind mount has native speed, but the kernel refuses to remove or rename a mount point, which breaks `cargo clean` and `rm -rf build`.

| Option | Verdict |
|---|---|
| FUSE passthrough | Metadata stays slow: 5.1 s against 1.2 s in the first prototype |
| A symlink | `cd build && cmake ..` breaks, and `build/` no longer matches it |
| Unmount when inotify shows the directory empty | Loses the race with `rmdir` |
| **Never cache its entry, and decide at each lookup by the caller's system call** | Chosen. The caller waits meanwhile, so there is no race. After 1,024 rapid lookups the entry is cached for one tick, which leaves a small one. A name such as `dist.tmp` is never cached |

cargo fills a temporary directory and renames it to `target`, so that case is handled too.

## Speed

Each row is one change alone, on three two-core virtual machines, with builds alternated twice on each. The tree has 60,000 files, and a checkout changes 4,500.

| Change | Measure, median | Without | With |
|---|---|---|---|
| **Reuse an inode that the kernel does not hold** | The server's part of a checkout, nothing cached | 25 ms | 16 ms |
| **Notify on two threads** | The same, everything cached | 60 ms | 47 ms |
| **Fetch a directory's blobs in one request during a search** | The first `grep -r` | 26.2 s (20 to 29) | 16.5 s (15 to 24) |
| Also have the kernel read them ahead (commit e82aa96) | The same | 16.5 s | 15.5 s (13 to 25); removed |
| **Fetch a blob with its lookup** | A receiver's reads, in two fleet runs with other changes | 21.7 ms | 16.9 ms |

Decoding a file takes about 35 µs, and a first read took 440 µs, so I attribute the rest to its four wakeups. `NOTIFY_STORE` would avoid two more, but it can overwrite a page that a process has just written through a mapping.

## The fleet

Three machines with two cores and 8 GB each held 13 agents of both kinds, which ran in turn at a fleet's rate for each agent. A fourth had three hubs and landed 490 tasks a minute. The builds had no LTO and were up to 20 minutes of
development apart. Each figure is one run of 90 to 200 s, so the tails are rough.

| The receiver | Kind | Handoffs | p50 | p90 | max | CPU | Disk reads, writes in MB/s |
|---|---|---|---|---|---|---|---|
| Reads 25 files | Plain | 200 | 126 ms | 376 | 927 | 18% | 5, 16 |
| | Mounted | 178 | **72 ms** | **112** | **183** | 11% | 4, 1.5 |
| Also runs `grep -r`, at a quarter of the rate | Plain | 29 | **10.6 s** | 22.0 | 24.5 | 32% | 36, 9 |
| | Mounted | 36 | 12.7 s | 21.3 | 23.6 | 49% | 8, 1.4 |
| Also builds zstd's decoder from nothing | Plain | 86 | 4.5 s | 17.6 | 22.5 | 66% | 13, 27 |
| | Mounted | 93 | **3.6 s** | **9.6** | **12.6** | 50% | 5, 2 |

- I expected the search to lose tenfold, as it does on one warm tree. But 13 plain trees do not fit in memory, and these machines evict idle pages, so both kinds mostly search cold.
- The plain builders started after a pause in which they fell further behind, so that row overstates the gain.
- The model checked 1,887 checkouts and 11,266 landings without a violation. It did not cover the plain search, or the builds, whose project it does not know. No operation failed in any run.

| Agents on one such machine | Handoffs | p50 / p99, ms | Memory in use | Disk |
|---|---|---|---|---|
| 13 plain | 200 | 126 / 646 | 1.8 GB | about 12 GB |
| 13 mounted | 178 | 72 / 178 | 1.8 GB | 2.6 GB |
| 52 mounted | 362 | 105 / 502 | 5.4 GB | 10.5 GB |
| 104 mounted, on three shared leaves | 807 | 65 / 189 | 5.1 GB | 1.9 GB |

With a leaf each, memory is the limit: at 52 agents the stores no longer stay cached. More than 13 plain trees were not tried.

**The goal of 100 ms at p99 is missed.** No stage dominates. At p50 / p99 the receiver's reads take 17 / 74 ms, its wait 8 / 30, the diff 4 / 25, the server's update 5 / 22, the sender's scan 5 / 25, and the acknowledgement 4 / 24.
The reads are the mount's own cost: about ten wakeups for each file, where a plain tree needs 3 ms in all.

## What the tests found

The differential test passed its 20 seeds, and on 200 found two differences. An update that removed one name of a hard link left the other's cached link count, and one that deleted an already absent file left its empty directory.

The tests run the server in their own process, which made a test of plain trees fail. Each isolated thread briefly copies the descriptor table, and the kernel then refuses a lease: 192 of 200,000 in a small C program.
Each test of mounts now has a table of its own, with which that program had no refusal.

A loop of checkouts, edits and commits ran for a minute under 95 kills of the daemon and 77 of the server, with no wrong file or status. Six copies of a mounted ext4 image, each taken without a sync, had the last commit and every fsynced edit.

## Result

Both kinds ship. Plain files stay the default, since a mount needs privileges, and searches a tree that is in memory more slowly.
