# git's index is spliced, and every command updates `.git`

## The problem

Once git had run in a tree of 60,000 files, a checkout of 10 files took 500 ms instead of 11. In one profile of 0.5.0, 160 ms went to reading the index after git had rewritten it,
120 to rebuilding the blob map and every tree, 130 to one `lstat` for each file, and 60 to encoding and freeing. That cost was the only reason for [the leases](git-directory.md), which made `tar` fail.

## The design

No tree has a cache in memory. The previous index file and the previous commit's tree objects are the cache.

| Step | How |
|---|---|
| What has git staged? | The index's `TREE` extension has an id for each directory without a staged change. If the root's is the commit's, only the entries' flags are read |
| The new trees | Each is a byte-level edit of the previous commit's tree object, read back from the pack |
| The new index | The same comparison, against the new tree, gives the entries to replace. The others are hashed and written from the old index's bytes, and their part of `TREE` is copied |
| Stat data | Kept, unless the scan reports the file, which zeroes it, or weir has rewritten the file. New entries take the mount server's attributes, or one `fstatat`, while the trees are written |
| Writing | The old index is read during the command. One thread writes the new one and another hashes it, while a third finishes the pack and syncs the record and the refs |

A version 4, split or sparse index is converted through gitoxide, and has no cached trees afterwards. Such an update reads every tree, and no file.

## Options

The first five rows are from a prototype in C, on two cores of a busy machine. It took 10 to 12 ms for 10 files and 16 to 20 for 4,800, with blob ids and stat data given, and without an fsync.

| Question | Result | Choice |
|---|---|---|
| Encoding the 7.3 MB | From nodes 15 to 29 ms. From bytes 6.0, and in place 5.9 | Bytes, into a new file |
| A split index | libgit2 1.9 and dulwich fail | No |
| Version 4 | 4.9 MB, slower to write, and no faster to read | Version 2 |
| A null checksum | Saves 1 to 3 ms, but a concurrent `git status` puts the old index back | SHA-1 |
| `TREE` and `IEOT` | `git status` takes 40 ms with all extensions, 62 without the first and 45 without the second | Both |
| Keeping each tree's bytes and nodes in the daemon | 15 MB a tree, and git's rewrites must still be read and compared. Not built | Read the file: 1.7 ms |
| Trees from the index's entries | It spares reading the packs, but a damaged index would become a commit. Not built | From the packs |
| Creating `index.lock` | A killed weir would leave it behind. Once the placeholder is in place, no later holder can write, since the checksum differs | [Wait until it is absent](git-faults.md#indexlock) |
| Syncing the index | git does not either | A handle verifies its first index, and replaces a damaged one |
| The checkout's own `fstat` in a plain tree | The scan after a checkout examines those files anyway. Not built | One more `fstatat` |

## Memory

**The guess was that reading the index costs a copy. It cost page faults.** A C program read 7 MB six times in each way, on a busy virtual machine:

| Destination | ms | Freeing it |
|---|---|---|
| New pages | 3.8 to 5.6 | 0.5 to 1.0 |
| With `MAP_POPULATE` | 5.3 to 8.1 | 1.1 to 1.3 |
| Huge pages | 2.2 to 13.9 | 0.1 to 0.7 |
| A reused buffer | 1.6 to 2.9 | |

Huge pages alone came first, since they cost an idle daemon nothing. In the daemon, at a load average of 130, loading and splicing still took 28 ms of CPU, most of it where a buffer is first written.
The likely cause is that the host takes free huge pages back. So a process keeps three buffers for a minute, for all its trees. The gain of that alone was not measured.

## Without leases

A reader used to wait for a command. Now it fails, so the update also runs before a command waits for its push, where it overlaps the acknowledgement. A session that leaves an update pending
runs it when it is dropped: with a pass over all trees at the end of each command, one agent's command could take another's update, whose command would then return too early.

Four tests of scoped leaves needed `--no-git`, since a `.git` fetches the task's commits and the newest tag, which an unread one never did.

## Where a large update's time went

The first version took 67 to 215 ms for 10 files and 724 to 1,287 for 4,800, on a busy machine, with the old packs and without the hook. With shared packs and the hook, on a quiet one, it took 16 to 28 and 72 to 116.
On 231 machines it was then three quarters of a handoff without `git status`, nearly all of it CPU.

These are ms between timestamps in the update, for a mounted checkout of 4,800 of 60,000 small files. Each is the range of three checkouts, on two pinned cores of a busy machine, in a build without LTO.

| Step | Before | After | Change |
|---|---|---|---|
| The manifests' difference | 6 to 9 | None | The checkout passes on its own. It was not timed alone |
| Editing trees | 17 to 28 | 16 to 17 | Unchanged entries are copied as byte ranges |
| Packing trees | 7 to 12 | 5 to 6 | The edit lists the new trees, so none is parsed again |
| Stat data | 34 to 45 | 27 to 33, of which 4 to 9 after the trees | Its paths come from the difference and not from the index, so it runs on the second core. No path is looked up in the manifest again |
| Comparing with the index | 9 to 12 | 8 to 12 | An equal entry's path is not copied. No gain |
| Splicing | 9 to 10 | 5 to 8 | One search for each path. Since then the comparison gives its position; that was not timed alone |
| Finishing the pack, and three fsyncs | 9 to 11 | Beside the index | |
| Freeing the old index's pages | 1.4 to 3.9 | 1.0 to 1.6 | The last `close` is on a thread |

Together, in three alternating runs of the benchmark in docs/performance/git-directory.md on a quiet machine, from `5d4782e7` to `6df65f90`. Other changes to mounted trees are in between too.

| Least and greatest sample, ms | Before | After |
|---|---|---|
| The stage `git`, 4,800 files: mounted; plain | 71 to 100; 76 to 113 | 39 to 70; 71 to 92 |
| The stage `git`, 10 files: mounted; plain | 16 to 33; 15 to 36 | 13 to 18; 15 to 24 |
| A later mounted tree | 446 to 684 | 366 to 509 |
| 15 rounds of the merges below, in seconds | 36 to 40 | 12 to 13 |

**The guess was that writing the index is a copy of 2 ms.** After the threads were in place, it took up to 30, in the kernel's clearing of pages. One long write gets huge pages of the page cache,
which the host of a virtual machine has taken back if they were free for 2 s. Seven writes of 7 MB in each way:

| Write size | ms |
|---|---|
| 7 MB | 3.4 to 24.3, with a median of 15 |
| **256 kB** | 2.9 to 4.3 |
| 64 kB; 16 kB | 3.9 to 4.5; 4.9 to 6.3 |
| Over an existing file | 1.0 to 1.7, after the first. Rejected: after a power loss the file could be a valid index of the old position |

## A history whose cut moved

With 16 trees that each commit on `main` and merge another's head in every round, the stage `git` of a merge grew from 7 ms to 140 by round 14. The guess was a slow graph search. But the limit of 100 commits moved with each
commit, and every id depends on the commits at the cut. So each update wrote 100 commits again, linked each to its earlier copies, and compared every pair of new boundaries. A task of over 1,000 commits did the same.

Now a manifest that has a whole commit keeps its parents, an old cut stays, and the limit counts only new manifests, until the history has grown by 1,000. That, and reading the tree's saved state once and not for each commit, gave 13 ms
in round 14 and 22 in round 24, with 770 commits. What still grows is the walk of the history and the record, at about 20 µs for each commit, which the cut bounds.

## The fleet's updates

At full size the two updates were 89 of a handoff's 230 ms. **The guess was that the receiver's went to trees and stat data, which a leaf could compute once for all its trees.** A profile of two daemons under
`fleet local --shared` said otherwise. At a median of 500 to 650 changed files, over half was work for all 60,000 entries. Lengths from the store were 1%, since the leaf caches them.

These are samples of 1.4 ms of CPU in 75 s, in one run each before and after, on a busy host and tmpfs. The leaf's own thread, which did not change, had 1,301 and 1,331.

| Step | Before | After | Change |
|---|---|---|---|
| Splicing | 502 | 41 | The new index is a list of ranges, for `writev` and the hash. Most of the old cost was page faults of its second buffer, whenever two updates overlapped |
| The untracked cache | 521 | 117 | Its directories come from `TREE`, and not from a pass over all entries |
| Writing the index | 834 | 642 | None but `writev`. It is the kernel's allocation of pages |
| Reading it | 455 | 362 | A third spare buffer. It now runs beside the command's own work and fsyncs |
| Comparing it with the trees | 358 | 303 | Modes are matched without `memcmp`. It now runs beside the stat data, which in one timeline of 10,000 files it had followed for 11 to 17 ms |
| Hashing it; editing trees; pruning in the background | About 570; 740; 580 | About 560; 820; 765 | None |

The stage `git` at p50 went from 26 ms to 17 and 21 for the sender, and from 45 to 32 and 43 for the receiver, in one run before and two after. The host's load varied by more than that, so this is no controlled comparison.
In three alternated runs of `working-loop git-directory` there, a commit's stage took 19 to 28 ms before and 12 to 16 after. A checkout of 10 files showed no gain beyond the noise.

**In a small tree the cost is disk requests.** `strace` showed that ext4 starts a write in each rename of a new small file over another: three placeholders, and the text of the pending marker, which nothing read any more.
The placeholders are now links to three templates, and the text is gone. The refs' fsyncs no longer wait for the scan and its clock tick. Neither change was timed alone, since the host's disk was saturated.
A directory's fsync and three of files remain.

| Not built | Why |
|---|---|
| Trees of `main` in the shared packs | It would save at most the trees' and the pruning's third of the CPU time, and each rebuild would have to know every tree's commits |
| A cache of tree objects in the daemon | Reading them is about 3 of 12 µs for each changed file, and a tenfold fleet would need over 20 MB |
| A null checksum, filled in later | A `git status` that reads one index and compares during the next one's null window would put the old index back |
| Answering a commit before its index is written | The next git command would fail on the placeholders |

## A merge that conflicts

It took 782 ms at p50 at full size. **The guess was work that grows with the tree. It grew with the merged files,** each of which is an uncommitted change while the merge is pending.
The scan examined and hashed each through the mount, the index's stat data hashed it again, and the commit read it a third time, to look for credentials.

Now the mount's server says which files it serves from the store, in one request, and none of those is read. The index of a pending merge also keeps the cached trees of the unchanged directories,
and the five comparisons that read its state share their tree objects. These are ms for 3,500 of 60,000 files, on two pinned cores of a busy host and tmpfs:

| Version | The merge | The commit of its resolution |
|---|---|---|
| Before; three runs | 1,202 to 1,263 | 567 to 721 |
| The cached trees, and no second hash; one run | 1,003 | 680 |
| No read of a stored file; one run, under the profiler | 722 | 443 |
| No `lstat` of one either, and shared tree objects; three runs, alternated with the first row | 208 to 396 | 295 to 540 |

A clean merge took 91 to 145 ms before and 110 to 124 after, so it gained nothing measurable. What remains of a conflict is spread out: the added and deleted files, which are still examined through the mount,
lookups in the tree's own index, the comparisons at about 80 ms, and the commit's repetition of the merge. A plain tree still reads each merged file.
[Most of the rest has since gone](merging-into-a-task.md).

## A draft of a commit's index

The sender's `.git` took 25 ms in the fleet, for three files. In a timeline of one update on two cores, the entries were known after 5 ms, and hashing and writing them took 6 to 7 more.
The commit before it mostly waits for fsyncs. The figures of this and the next section are for 60,000 files in a sandbox's tree, on a host with a load average of 50 to 300 unless they say otherwise.

| Option | Measured | Verdict |
|---|---|---|
| A split index | 179 kB instead of 7.3 MB. libgit2 1.9.8 fails with `unsupported mandatory extension`, and the hook would have to learn it | No. `.git` is a real directory, so no reader can be given another file |
| A faster SHA-1 | OpenSSL's takes 4.0 ms for the file, and the `sha1` crate uses SHA-NI too | No gain |
| Resuming SHA-1 from saved states | Not built. The first of three random files is a quarter into the index, and the first of 950 at its start | No |
| Another trailer | git only compares it, but libgit2 and dulwich verify it, and a null one [lets git put back an old index](#options) | No |
| Cheaper pages; ms of CPU for 7 MB, median of 11 | Writes of 256 kB 2.4, of 1 MB 2.3, after freeing the old file 2.4, after `fallocate` 2.1, `copy_file_range` 3.2, over existing pages 1.1 | No. Only the last gains, and it is unsafe after a power loss |
| Keeping each tree's index in memory | Not built. It would save a read of 2 ms beside the command, for a copy and 7 MB a tree | No |
| Answering before the index is written | Not built. git could be held at the served configuration file, but `tar` and a library's open handle could not | No |
| Writing the entries during the commit's fsyncs | Below | Built in 38007408, and removed |

The store does not show a commit before its fsync, so the thread that reads the old index predicted the entries from the files: at most 32, with 1 MB in all. It spliced, wrote and hashed them.
The update computed the real entries as before, and continued that draft only if every byte was equal. All 40 commits of one run used theirs, and the index was complete 5.4 to 5.9 ms into the update instead of 11.4 to 11.6.

**The guess was that this shortens the commit. It mostly moved time out of the stage `git`.** These are ms at p50 in three runs each:

| Runs | Measure | Without | With |
|---|---|---|---|
| 50 handoffs, alternating within a run, at a load average of 30 to 60 | The stages `git` and `tree_git` | 15.2, 11.3, 16.5 | 10.3, 9.1, 12.6 |
| | The whole `commit --push` | 31.4, 24.5, 36.1 | 31.0, 23.6, 35.4 |
| `working-loop git-directory` on an idle machine, whose host delayed the second column's runs more | The stage `git` | 10.7, 9.7, 11.3 | 9.7, 7.3, 6.3 |
| | The whole command | 35.5, 33.3, 37.8 | 57.7, 38.6, 36.5 |

A draft saves no CPU time, and its threads [probably took the commit's own core](#where-a-new-thread-runs). It also [read files through a symlink](../bugs/git-directory/commit-reads-through-symlink.md).
It may gain on a disk with slow fsyncs, which was not measured apart from a saturated one.

## The disk waits of an update

**The guess was that an update waits for four fsyncs. It also waited in `unlink` and `rename`.** On ext4 with `discard` and no journal, freeing a block waits for the disk: 0.3 to 0.9 ms for a saved file.

| Change | Gain |
|---|---|
| The replaced record and the two saved files stay open until the update has ended, and `HEAD` is synced beside the record | Installing the placeholders took 0.5 ms before its fsync instead of 1.4 to 2.5. The commit's stage at p50 went from 15.4, 14.2 and 20.6 to 14.1, 22.6 and 17.5, which is within the noise |
| All three files of an obsolete pack stay open until a background thread closes them | In a script with 15 packs, the unlinks took 0.6 to 1.0 ms instead of 16 to 21. About one update in 16 has them |

`packed-refs` is still synced after the record's rename. Without a journal, that fsync is what writes the rename before those of the refs.
The placeholders' fsync of 1 to 1.4 ms could run beside the command's scan. That was not built, since every write of a tree's journal would have to wait for it.

## Where a new thread runs

**The guess was that two threads use two cores.** In a C program that may use two of 32 cores, a new thread started on its parent's core in 77 of 84 trials, on an idle virtual machine.
3.5 and 3.9 ms of work then mostly took 7.5. An update's hashing and writing take their sum too, 6 to 7 ms. A machine with only two cores was not tried.

If the parent excludes its own core from the thread's affinity and restores that at once, the program takes 4.0 to 4.1 ms. A preloaded library did that for every thread of the daemon and the mount's server.
These are ms at p50 in three runs of 35 handoffs, without drafts; the host was busy in the second:

| | As built | With that library |
|---|---|---|
| `commit --push` of three files | 21.8, 31.1, 23.5 | 19.7, 35.5, 19.8 |
| Its checkout | 20.3, 42.9, 21.2 | 18.8, 37.9, 18.8 |

It is not in the product, since it is not known what it costs when the other core is busy. A draft added no gain to it.

## What remains

| Cost | ms | What stands in the way |
|---|---|---|
| Every update: hashing 5.6, writing 3.7, reading 2.5, the untracked cache 0.8 | About 13 of CPU | The index is one file of 7 MB. libgit2 and dulwich read no split index, and verify the checksum |
| A commit of three files, whose target is 5 ms | About 10 | That index, and beside or before it three rounds of fsyncs, which keep a power loss from showing git an old position |
| 4,800 files: 3,000 trees, each read, hashed, packed and compared | About 35 | A leaf's trees check out different fork points, so they have few new trees in common. Packing the trees of `main`'s tips in the background would take them off the handoff, but costs more CPU in all |
| 4,800 files: stat data | About 28 | The mount's server asks the daemon for each new file's length, and that reads the store |
| A new tree: 60,000 stat data 95, the difference from the empty tree 29, comparing and splicing 38 | About 200 | Stat data is each tree's own, so a template index could replace only the second and the third. Shared tree objects would save 29 ms of CPU beside the stat data. Neither was built |

**A wrong guess** was that a ctime before the scan proves that the path still has the scanned file. A rename in between can leave the ctime as it is, and git then missed the edit. A tester (a model) found and fixed that.
