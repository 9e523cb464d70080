# What a mounted tree adds to a handoff

## Problem

[At full size](where-the-time-goes.md), the checkout outside `.git` and the 25 reads took 41 ms against a limit of 10, and the sender's scan 16 against 2. Neither had been profiled.
A search took 3.5 s at p50, a new sandbox 641 ms, and the slowest 1% of its removals 256 ms or more.

The profiles below are of one leaf with three sandboxed trees of 60,000 files, on two reserved cores of a busy host. The kernel's `fuse_request_send` tracepoint counted the requests.

## A checkout of 3,500 files that the kernel has cached

| Step | ms | Limited by |
|---|---|---|
| Confining the thread, reading git's state, and git's placeholders | 5 | System calls. It does not grow with the checkout |
| The diff | 3.4 | Cache misses in the full manifest, for each old file |
| The plan | 4.6 | The same lookups again |
| Encoding and decoding the request | 2.5 | |
| The server's transaction, while the other core expires the kernel's entries | 12 to 17 | Both cores are busy. An expiry takes about 3 µs, and nearly every file is in another directory, so the transaction misses the cache too |
| The stat data for git's index, beside git's trees | 12 | Resolving each path a second time |

| Change | Its own gain |
|---|---|
| **The plan takes the old files from the diff** | 4.6 to 5.1 ms became 1.2 to 1.5, in three alternated rounds |
| **Only a path's differing components are resolved, and the base is searched by interpolation** | Within the noise: 20 to 24 ms became 19 to 25. The profile had shown 17 ms in the transaction, and then 12, but the expiries take as long |
| **The stat data takes the nodes of the last update** | Not timed alone. Resolving the paths had been 7 of its 12 ms |

| Not built | Why |
|---|---|
| Keep the inode of a cached file that nobody has open, and invalidate only its attributes | The next search would send 3,500 `GETATTR` instead of 10,400 requests for directories, which is 5% of its requests. But every `open` would have to wait for its file's notification, or else see the old size |
| A dense array of nodes instead of the hash table | It would shorten the transaction, and not the expiries beside it |

## The 25 reads

A first read of an unchanged file sent `OPEN`, `READ` and `RELEASE`, and waited for the first two. A changed one adds two `LOOKUP`, since the kernel first revalidates its expired entry.

**`open` now stores the object in the page cache** with `NOTIFY_STORE`, so 1,000 first reads send 6 `READ` instead of 1,000. That notification [had been rejected](mounted-trees.md#speed), since it can overwrite a store through a mapping.
It cannot while the server holds its lock and the file has no other user. On the busy host the gain was within the noise: 25 reads took 1.5 to 3.0 ms before, and 1.5 to 2.2 after.

I expected to decode the new blobs of `main` ahead of the reads. An absent object costs a read 160 µs and a search 140 µs. By calculation, that is 1 ms of a handoff and 1% of a search, so it was not built.
The 21% of the reads' time in which a task waited for the disk counts the whole machine, and git's index is being written then. I could not reproduce it as a wait of the reads.

On a busy host, 25 reads of changed files in a new tree took 6 to 21 ms with their objects, and 10 to 40 ms without. The limit of about 3 is **missed**.
A trace had 92 `LOOKUP`, and 25 each of `OPEN`, `READ` and `RELEASE`. A request took about 20 µs if one core ran both sides, and 70 to 110 µs if it woke an idle core. The daemon took 140 to 280 µs for each absent object.
With a server thread pinned to each core at all times, the reads took 4 to 14 ms and 13 to 37. That was not built: the other threads would have to be woken whenever those two block.

## The sender's scan

I expected something that grows with the tree, and found nothing: a commit of three files asks the server for the changed paths, and opens only those. The stage is the whole local commit, apart from the store's flush.

| Part, mean ms at full size | |
|---|---|
| Detecting the changes; reading and storing them | 2.5; 2.7 |
| git's placeholders, with an fsync | 2.7 |
| Releasing the edits, with an fsync of the mount's log | 1.3 |
| The rest, which includes an fsync of the retry record, and five readings of git's state of about 60 system calls each | 7 |

The command's thread makes 1,200 system calls. The repeated readings are what lets a command notice a git command that runs beside it, so they stay.
[Two of them, and the wait for the record's fsync, went later](merging-into-a-task.md#a-commit-of-a-few-files).

## A search

| CPU time, s | ripgrep | Servers and daemon |
|---|---|---|
| Repeated | 1.6 | 1.3 |
| After a checkout of 3,500 files, whose objects exist | 1.8 to 2.2 | 1.4 to 1.8 |
| A tree's first | 2.3 | 1.8 |
| The leaf's first | 2.5 | 6.8 |

A repeated search sends one `OPEN` and one `RELEASE` for each file, and little else. That takes 48 µs of CPU time, against 15 for a plain file.

| Share of a repeated search's profile | |
|---|---|
| The server's reads and writes of `/dev/fuse` | About 20% |
| Opening, examining and registering the object, and undoing that | About 15% |
| The server's own code | About 3% |

**Nothing was removed.** The first row, and ripgrep's side of it, go only without `open` requests, and the second only with a registration for each file of each tree. [Both were rejected](search-scheduling.md#removing-the-requests).
So on two cores a search of a mounted tree takes at least 1.5 s, and three times the CPU time of plain files.

## Sandboxes

| Change | Its own gain |
|---|---|
| **A removal moves the tree's files away, and deletes them in the background.** Under strace on a busy disk, about 30 of its `unlink` and `rmdir` calls waited 3 to 7 ms each, which was 130 of its 239 ms | In the runs below, 53, 40 and 34 ms at p50 became 22, 23 and 18 |
| **Four parts of a new tree's state are created concurrently** | 12 of about 50 fsyncs leave the serial path. Not timed alone. On a disk whose fsync took 100 ms, `worktree add` had taken 7 s |
| **The stat data of all files is requested in batches of 2,048.** One request had taken 105 ms, with page faults in its buffers in both processes | `worktree add` on a tmpfs, medians of three alternated rounds: 303, 312 and 368 ms became 300, 300 and 247 |

Of a `worktree add` of 300 ms, 185 are the update of `.git`, which hashes 5,000 trees and writes the whole index. 65 apply the 7,000 files by which the tree differed from the leaf's base, and 50 create the state and start the server.
A copy of another tree's index cannot replace the first part, since the inode numbers and times differ.

## All changes together

An otherwise idle host ran two benchmarks side by side, three times, alternately with commit 899961e2 and with that commit less these changes. No answer was wrong.
The first was `fleet local --shared --hubs 3 --machines 6 --agents 8 --fleet-agents 1500 --warm-up 15 --duration 30 --sandbox-share 0.15 --search-share 0.2`, with 57 to 74 handoffs and 4 to 14 new sandboxes.
The second was `working-loop mount --no-git --round-count 1`, with one sample of each step.

| Measure, ms | Without | With |
|---|---|---|
| Fleet, p50: the checkout outside `.git`, of 320 to 500 files | 12.0, 12.4, 10.5 | 11.2, 10.6, 9.4 |
| The reads | 11.6, 9.3, 8.6 | 12.0, 8.7, 9.3 |
| The handoff | 186, 118, 104 | 137, 120, 102 |
| `worktree add` | 575, 279, 190 | 307, 221, 198 |
| Removing a sandbox, and the slowest removal | 53, 40, 34; 174, 94, 36 | **22, 23, 18; 63, 45, 27** |
| One searched tree: the plan for 4,800 files | 11.0, 8.0, 5.1 | 2.5, 6.2, 2.3 |
| The server's update | 34, 38, 24 | 42, 44, 41 |
| The 25 reads after it, whose objects are absent | 8.8, 10.6, 8.6 | 13.1, 23.9, 12.9 |
| The whole checkout of 44,000 files | 274, 359, 326 | 276, 270, 255 |

**Only the removal gained beyond the runs' spread,** and the handoff did not. The server's update and the reads after it were slower in all three single samples, which I cannot explain.
On the busy host, medians of six checkouts of 3,500 files did not show that: the update took 32, 33 and 35 ms without the changes, and 31, 29 and 19 with them.
