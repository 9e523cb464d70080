# How a checkout writes a file

## Problem

A handoff moves B from one agent's branch to another's. On the agent workload that is 400 files at p50 and 1,200 at p99,
about 25 KB each, on a machine with 2 to 4 cores. Nearly all are new versions of files that exist. Decompressing and
hashing one costs about 35 µs, so the way it reaches the disk matters if that costs as much.

## Options

I expected to write a temporary file and rename it, since that is atomic, and I expected it to cost one more system call
than an overwrite. That guess was wrong by a factor of 20. `working-loop writes`, 1,000 source files of 10 KB on average, one
thread, ext4 without a journal and with `discard`, on a busy machine; median (worst) of three, in µs a file:

| Method | Old file was synced | Old file was just written | Why |
|---|---|---|---|
| **Overwrite in place, truncate if shorter** | **22 (24)** | **15 (19)** | No inode or block is freed or allocated |
| `O_TRUNC` | 295 (323) | 288 (316) | Frees the blocks, and ext4 starts a writeback at `close` |
| Unlink, then create (git's way) | 241 (462) | 64 (445) | Frees blocks and an inode, and allocates an inode |
| Temporary file, rename over | 396 (602) | 395 (540) | As above, and `auto_da_alloc` starts a writeback at `rename` |
| Temporary file, `RENAME_EXCHANGE`, unlink | 290 (436) | 83 (376) | Avoids that writeback, and still frees the old file |

On the 4-core machines of the handoff benchmark, with 20 KB files: 9 to 15 µs in place, 70 to 300 µs for unlink and create,
105 to 320 µs for rename.

The worst runs of the creating methods have a second cause, which a profile showed. ext4 without a journal avoids inodes
that were freed in the last seconds, and checks them one by one. After a large tree was deleted, `recently_deleted` took
62% of the CPU time of writing files. An overwrite never enters that code.

## Choice

Overwrite in place. It is not atomic, so its cost is in recovery: a killed write leaves new pages followed by old ones, and
that must not pass for the agent's edit. A power loss can leave the same mixtures with any method that does not fsync each
file, so the code that recognizes them ([working-tree-durability.md](working-tree-durability.md)) was needed anyway.

A file is replaced instead when an overwrite would be seen where it should not be, or could not be recognized:

| Case | Reason |
|---|---|
| More than one hard link | The other name, such as a backup, would change |
| Executable | A shell reads a running script as it goes |
| Its content is not in the repository (`--force`, `restore`) | Recovery has nothing to compare the remains with |
| Read-only, or a chunk list | It cannot be opened; or the gain is negligible |

The overwrite also narrows a race. The file is opened first, and `fstat` on that descriptor must match the check. An edit between
the check and the write undoes the checkout instead of being lost.

## Whole or unchanged

Staging every file before touching the tree would make failure trivial, and brings back the cost of create and rename. Reading every
blob into memory first does not fit a clone. So there are three levels: presence of every blob is checked first (an index
lookup each); an update of up to 24 files reads them all first; and any later failure is undone by running recovery on the reversed
journal entry. The undo is the same code as crash recovery, so the crash tests cover it.

## Not done

A profile of a switch of 926 files (19 MB; 150 ms of CPU in 16 threads on a busy machine) gave: reading blobs 35%, of which zstd is
half; `write`, `ftruncate` and `futimens` 15%; opening and closing directories 10%; the manifest diff 6%; the check 6%; queueing inotify events
5%; page faults of new threads 5%. What is left in this crate is small against its risk:

- **Use the file on disk as the delta base.** It is an ancestor of the target for about half of the files, and would save their
  decompression: an estimated 7%. It was added later ([below](#checkouts-of-4500-files)).
- **`openat2` with the whole path** instead of a descriptor for each directory: at most 10%, with a second code path for kernels before 5.6 and
  for sandboxes that filter it. It was added later, since the old path is the fallback anyway ([diverging-agents.md](diverging-agents.md)).
- **Reuse the inode of a deleted file for an added one.** It would make additions as cheap as overwrites. A process that still has the
  deleted file open would then write into an unrelated file, so no.

## Files that are in use

Replacing only executables was not enough. `bash ci.sh` reads a file without that bit as it goes, and after a checkout it ran a commented-out command of the new revision. A mapped reader got `SIGBUS`.

| Method, 1,000 files of 10 KB, three rounds | CPU µs a file |
|---|---|
| Overwrite | 9.1 to 10.9 |
| **Take a write lease, and overwrite if it is granted** | 12.3 to 13.0 |
| Always unlink and create, as git does | 55 to 60 |

The kernel grants a write lease only to the sole opener, and a mapping counts. The lease is kept until `close`, so a process that opens the file meanwhile waits and reads it whole.
The journal has already said that the file is overwritten, so files that are in use are replaced in a second pass, after a second fsync. Probing in the plan would have opened every file twice.

On overlayfs a mapping belongs to the upper file and no lease sees it, so every file is replaced there. That is the slow method on the usual container root, and I found no exact probe.

The first version unlinked such a file and created it again. A test that polled one of its files during a checkout then found it absent. A process that has a file open is likely to open it again, so these few are now
written to a temporary file and renamed.

## Checkouts of 4,500 files

Once `main` moves, a handoff changes 800 files at p50 and 5,000 at p99, and writing them is most of its tail. On two idle cores that took 306 ms against a roofline of 135, and on real machines twice as long again.
The goal was 170 ms, or 1.26 times the roofline.

`working-loop checkout` walks forward through such commits in a tree of 60,000 files, with the daemon on two cores. It ran on ext4 with a journal on a loop device in memory, so that the device's counters are its own. The machine had a
load of 60 to 75 on 32 cores, so wall times mean little. The benchmark therefore also measures the roofline (decompress, hash, open, write, truncate, close) between its rounds. Each row is one change alone, as medians.

| Change | Measure | Without | With |
|---|---|---|---|
| **Write an uncached last page whole** | Device reads in a checkout whose files are not cached | 4,026 | 0 |
| **Drain the inotify queue while writing** | The daemon's CPU in the 4 s after a checkout of 9,000 files | 1,420 ms | 250 ms |
| **Apply the deltas to the cached file** | The daemon's CPU in the checkout | 470 ms | 370 ms |
| `openat2` of the whole path | The same, in another run | 580 ms | 580 ms |
| `IN_CLOSE_WRITE` instead of `IN_MODIFY` on directories | The same, in two runs | 580, 730 ms | 550, 730 ms |
| Start the writeback of 16 files, then fsync each | Device flushes of the background sync | 5,392 | 5,268 |

The first and the last row come from one pair of builds, and neither change can affect the other's count. The last three were removed.

- **Reads before overwrites** are my best explanation for the real machines, whose 13 trees exceed their memory. A write that ends inside a page makes the kernel read that page first, synchronously: one read for every file.
  Padding the page with zeros and truncating avoids it. `cachestat` limits the extra `ftruncate` to uncached files. With a device in memory the cold checkout's file stage went from 518 to 264 ms.
- **The overflow** I had not suspected. Each file queues three events or more, so from about 5,000 files the queue overflowed, and the daemon rescanned the tree and added 60,000 watches again.
- **The file as the delta base** is what I had estimated at 7% above. zstd was 15% of the profile, and the cache of bases cost page faults besides. It applies when the new version is stored as deltas on the old one, as it is for
  an agent that moves forward. The result's hash is checked as always, so the file need not be trusted.
- **Grouped fsyncs** were to share a journal commit. But by the time of the flush that commit has long happened, and ext4 sends a cache flush for every fsync regardless. One fsync for a whole group would rely on the order of ext4's journal,
  which a file system without one lacks. So the flush still costs one device flush for each file.

After these changes the checkout took 370 ms of CPU where the roofline took 234 in the same run: 1.6 times, from 2.0. What remains is flat. In a profile from before the last change, `ftruncate` was 7%,
`futimens` 4%, creating and deleting the 10% of files that need it about 6%, the leases 2%, and comparing and allocating paths about 10%; opening a file, which fires its watch, was 10%.
The diff takes 9 to 13 ms, and the stat cache 10 to 12, on one core. Overlapping the fetch with the plan was not built.

## On the fleet's machines

With 13 agents on a two-core virtual machine, a checkout of over 1,500 files took 72 to 83 µs a file to write and 12 to 18 to plan, where the same code writes cached files in 50.
I had assumed that 13 trees exceed the page cache. The larger cause is that these guests page out whatever has been idle for 60 s (a DAMON scheme). A receiver in the tail has been idle for minutes, so its files,
its inode table's blocks and its log are all cold. A trace of block requests showed the checkout waiting for directory blocks in `lstat`, for inode blocks in `pwrite`, which updates the mtime, and for blobs.

A C program that only overwrites 4,500 of a tree's files from memory gives the floor. In µs a file, two or three runs each:

| Calls | Cache | Threads | Wall | CPU |
|---|---|---|---|---|
| `open`, `pwrite`, `ftruncate`, `close` | Warm | 2 | 10 to 14 | 19 to 26 |
| The same | Cold | 2 | 26 to 33 | 37 to 40 |
| The same | Cold | 6 | **20 to 21** | 38 to 41 |
| With the lease, two `fstat` and `futimens` | Cold | 2 | 27 to 35 | 41 to 52 |
| With fanotify marks too | Cold | 2 | 35 to 40 | 53 to 64 |
| The same | Cold | 6 | 25 to 37 | 47 to 67 |

Reading, decompressing and hashing a blob adds about 13 µs of both cores, so the roofline is about 34 µs a file, and 180 ms at the workload's p99 of 5,300 files.

Machines differ too much to compare builds across them, so an experimental daemon drew its thread count anew for each checkout. Medians and p90 of 73 to 97 checkouts each, in µs a file:

| Threads | Wall | The daemon's CPU |
|---|---|---|
| 2 | 80 / 114 | 110 |
| 4 | 73 / 114 | 106 |
| 8 | 70 / 96 | 115 |
| 16 | 74 / 112 | 118 |

I had expected cold reads to dominate, and many threads to halve the time. But a checkout waits only once for every nine files, and is bound by its CPU. It now uses up to six threads on two cores, for a gain of about a tenth.
Watching through fanotify ([finding-changes.md](finding-changes.md)) left the writes as they were, and the plan fell from 12 to 18 µs a file to 6 or 7. That run also had restarted daemons, whose scan had loaded every name.

The CPU's profile is flat: `pwrite` 17%, `pread` 8%, `ftruncate` 7%, `openat` 6%, zstd 5%, BLAKE3 4%, page faults 4%, `futimens` 4%, `close` 3%, opening directories 3%. No single call is worth its guarantee.

| Idea | Why it was not built |
|---|---|
| Stage `main`'s new files as they arrive, and exchange them at checkout | A rename costs more than an overwrite from memory, and reads a cold directory block besides |
| Keep the files that `main` has changed in the page cache | It would fight the host's reclaim, for every idle agent |
| A second tree that follows `main`, exchanged whole | Breaks working directories and untracked files, and doubles the disk |

Alternating the builds on cached files, a checkout of 4,500 went from 298, 291 and 357 ms to 239, 263 and 253, while the roofline took 148 to 163 beside the first and 115 to 140 beside the second. So part of that gain may be the machine's.
**The goal of 170 ms is missed.** The writes are at 1.2 to 1.6 times the roofline, and the plan, the diff and the stat cache add 50 ms. A [mounted tree](mounted-trees.md) avoids the writes.
