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
  decompression: an estimated 7%. It needs a store interface that stops a chain at a caller's content.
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
