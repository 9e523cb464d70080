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
| The new index | The same comparison, against the new tree, gives the entries to replace. The others, and their part of `TREE`, are copied as bytes |
| Stat data | Kept, unless the scan reports the file, which zeroes it, or weir has rewritten the file. New entries take the mount server's attributes, or one `fstatat` |
| Writing | One thread hashes the entries and one writes them, while the third builds the extensions and syncs the record and the refs |

A version 4, split or sparse index is converted through gitoxide, and has no cached trees afterwards. So is one that a pending merge has staged. Such an update reads every tree, and no file.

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
| Creating `index.lock` | A killed weir would leave it behind. Once the placeholder is in place, no later holder can write, since the checksum differs | Wait until it is absent |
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
The likely cause is that the host takes free huge pages back. So a process keeps two buffers for a minute, for all its trees. The gain of that alone was not measured.

## Without leases

A reader used to wait for a command. Now it fails, so the update also runs before a command waits for its push, where it overlaps the acknowledgement. A session that leaves an update pending
runs it when it is dropped: with a pass over all trees at the end of each command, one agent's command could take another's update, whose command would then return too early.

Four tests of scoped leaves needed `--no-git`, since a `.git` fetches the task's commits and the newest tag, which an unread one never did.

## Results, and what remains

docs/performance/git-directory.md has the figures: a `.git` adds about 20 ms to a checkout of 10 files, about 90 to one of 4,800, and 350 to 580 to a new mounted tree. The targets are 15, 25 and 100.
The runs of 0.5.0 beside them failed on an option that it lacks, so its 500 ms is the earlier measurement.

| Build, on a busy machine | The stage `git`, 10 files | 4,800 files |
|---|---|---|
| The splice alone, with the old packs and without the hook | 67 to 215 | 724 to 1,287 |
| All changes, on a quiet machine | 16 to 28 | 72 to 116 |

A profile of large mounted checkouts, at a load average of 130 and before the buffers were reused, had these shares of the update's 156 ms of CPU:

| Part | ms | Next step |
|---|---|---|
| Editing trees, of which reading 9 and hashing 6 | 35 | Split the root's subdirectories between two threads, and keep the leaf's recent trees in memory |
| Splicing, of which searching 7 | 32 | Take the positions from the comparison, and splice in place |
| Loading the index | 24 | |
| The gap commit's trees | 14 | It is large only where one landing is |
| Comparing | 14 | It parses each new tree again, as does packing |
| Packing trees | 15 | Beside the index's hash |

**Updating in every command costs most where agents merge each other.** With 16 trees that each commit and merge another's head in every round, the stage `git` of a merge grew from 9 ms to 220 ms by round 15 (one run).
0.5.0, in whose trees git had not run, took 24 s for 24 rounds; now 15 rounds take 45 s. The growth has not been profiled.

**A wrong guess** was that a ctime before the scan proves that the path still has the scanned file. A rename in between can leave the ctime as it is, and git then missed the edit. A tester (a model) found and fixed that.
