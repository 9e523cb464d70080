# Surviving a power loss without syncing the checkout

## Problem

weir has no staging area: `commit` takes whatever differs from the manifest. If a power loss leaves a checked-out file empty or
old, the next commit publishes that as the agent's work, and it reverts someone else's change. The same holds for a file that the
agent wrote and committed a moment before. Syncing the files before the command returns prevents it, and for 1,000 files costs
215 ms one by one, or 78 ms with `syncfs` while a build has 200 MB unsynced, on a fast disk. The whole handoff has 400 ms.

## Options

| Option | Cost on the command's path | Verdict |
|---|---|---|
| Sync the files | 78 to 215 ms | Too slow |
| Sync nothing, as git does by default | 0 | Damage gets committed |
| One durable "dirty" flag for the daemon's lifetime | 0 | After a reboot nobody knows which checkouts reached the disk, so their files cannot be told from edits |
| Journal every path before the update | One fsync of a growing file, 5 MB for a clone | Works, but grows with the change |
| **Journal the two manifest ids before the update** | **One fdatasync of one pre-written block, 0.2 to 0.4 ms** | Chosen. The paths and both versions follow from the diff |

Since an entry is about 70 bytes, each write holds the whole state and all unsynced entries. Two files take turns, and a write never goes
to the one that was synced last. There is no log to replay or compact. Only what a diff cannot give (conflict files, restores, discarded
edits) is listed by path.

The fsync runs beside other work: beside the store's own fsync in a commit or merge, and beside the first blob reads in a checkout. That
takes one fsync off each path. I did not measure it separately: here it is 0.3 ms, below the noise.

## Damage or edit?

After a reboot, a listed file that differs from its target is one or the other. Rewriting all of them loses edits. Setting them aside
in a recovery directory loses nothing, but silently reverts the agent's work in the tree. The rule chosen: damage consists of zeros and of
sectors of the versions that the path had, at their own offsets, and ends at a sector boundary or where a version or chunk ends. An edit
almost never does. A first draft compared byte by byte and ignored the length, which would have taken "delete the last lines" for damage.
A file whose fingerprint still matches and whose content does not is damaged whatever it holds.

A deletion or a return to the old version stays ambiguous. So the rule applies only if the page cache can have been lost, which the boot
id and the unique mount id show. A killed daemon alone checks only the unfinished update. The boot id alone would miss a volume that was
detached and mounted again.

If the agent edits a file of a killed update, I first meant to finish the update around it. But the edit may be based on the old version, and
on top of the new manifest it would revert other agents' changes without a conflict. Now the update is undone. It never reported success.

## A deletion that was silently undone

The first release stopped there, with a known wrong answer: delete a file within 20 s of its checkout, fsync the directory, lose power, and
recovery put the file back without a word. The crash test hid it, since its agent deleted only after a flush.

| Evidence | Verdict |
|---|---|
| **The file was only overwritten in place** | Used. No directory entry changed, so absence is the agent's doing. That covers nearly every file of a handoff. The journal lists the exceptions (up to 256 paths, then "unknown"), and a file that it says is overwritten is never replaced as a fallback |
| **For a commit: no directory above the file changed since the tree was last clean** | Used. The agent then edited in place. It costs a `stat` for each directory |
| **A later scan saw the edit** | Used. `status`, `diff` and the daemon's poll, once a second, journal the state of an unsynced path, with one fsync, only if it is new. Recovery keeps a file that is exactly in that state, so a torn edit is still repaired |
| The file's mtime or ctime is later than the update | Rejected, though it was my first plan. ext4 commits an inode every 5 s and its overwritten data after 30 s. A `touch` after a checkout then leaves the old content under a new time, and the next commit would publish a revert |
| The inode number changed | Rejected: ext4 gives a new file the number that was just freed |
| A rename is atomic | Rejected: without a file system journal, the entry can reach the disk before its inode |
| Sync the committed files or their directories in the commit | Not built: one more disk flush for each, on the path of the acknowledgement, and it does nothing for a checkout |

What remains is ambiguous in fact: both histories leave the same bytes on the disk. Leaving such a file and refusing to commit would make
every power loss need manual repair. So it is repaired, and first listed in a durable report, with a copy of any content that the repository lacks.
Commands print a notice until the next commit. The report lists certain damage too, since a second classification could only be wrong silently.

A repair replaces its file, so it must be journaled as a replacement first. Otherwise a recovery that is killed after the unlink leaves an absence
that the next one takes for the agent's deletion.

One test changed with this. The simulated power loss removed any unsynced file, also one that was only overwritten, which is the very case that the
evidence rules out. It now removes a file only if its inode changed, which it observes with `stat` and not from the journal; where it would have
removed another, it tears it. A new test makes the edits that the old one avoided, without a flush. At seed 1932 it found that a status missed one kind: a
file that `restore --source` had changed and the agent put back is no change, and yet differs from what weir wrote.

## Syncing later

The first version called `syncfs` 5 s after a checkout. It was off the command's path, and I took it for free. On real machines a commit
then waited 19 ms for the leaf's own log, and I suspected it. `working-loop writes` reproduces such a delay: 1,000 rewritten files and 200 MB of another process's unsynced data, while a
thread syncs a 4 KB log every 2 ms (three rounds, busy machine):

| Method | Time to sync, ms | Log fdatasync meanwhile, p50 / max, ms |
|---|---|---|
| None | | 0.3 / 8.6 |
| `syncfs` | 78 | 8.9 / 72 |
| **`fsync` of each file** | 215 | **0.4 / 2.5** |
| `sync_file_range` of each, then `fsync` of each | 238 | 0.4 / 45 |

One file at a time keeps the disk's queue short and leaves other processes' data alone. Writing back first, to save journal commits, gained nothing
on this file system. The delay went from 5 s to a random 10 to 20 s: a popular file is then written once for several checkouts, and the kernel's own 30 s
window already makes an agent's unsynced edits unreliable for longer. `syncfs` remains for when someone waits (exit without a daemon, shutdown).
In the next run on real machines, which had other changes too, the commit's sync took 1.8 ms at p50 and still 30 ms at p99.

### One device flush for a checkout

Once `main` moved, one fsync for each file was most of what a fleet machine's disk did, and the flush thread used more CPU than the checkouts. Three methods ran side by side for four minutes,
on three or four machines each, with 13 agents at the fleet's rate, on ext4 without a journal:

| Method | Device flushes a second | Writes a second; MB/s | The machine's CPU | A commit's fsyncs, p50 / p90 / p99 in ms |
|---|---|---|---|---|
| `fsync` of each file, after 10 to 20 s | 603 | 1,892; 13.6 | 19.4% | 1.6 / 3.7 / 16 |
| `syncfs` after 1 to 2 s | 33 | 1,443; 15.8 | 17.5% | 1.8 / 6.5 / 29 |
| **`sync_file_range` of 16 files at a time, then `syncfs`, after 1 to 2 s** | 34 | 1,450; 16.0 | 17.7% | 1.6 / 3.5 / 8.4 |

The second group's hosts took 7% of its CPU time, and the others' 1%, so its latencies overstate the method's cost. The flushes that remain are mostly the leaves' logs.

`syncfs` had lost because it writes everyone's data in one burst. After the paced writeback only metadata is left, provided that the other trees do not hold 140 to 280 MB of dirty pages, which is why a large flush
now starts early. A build can still hold them, so the flush reads `Dirty` in `/proc/meminfo`, and above 48 MiB it syncs each file as before. That test alone left 225 flushes a second, since another tree had often just been checked out, so the flush now waits up to 3 s for the figure to fall. The short delay costs 18% more written bytes.
The handoff's latency did not change measurably.

## What the tests found

The crash test replays a random history, then injects a kill, a power loss or a full disk at every step of the last command, and kills the recovery
twice. Its power loss tears the unsynced journal file, truncates the index, and replaces unsynced files with older versions, mixed pages, zeros or
nothing. State and files must then be exactly those from before the command or from after it. It found two bugs, both an fsync that I had
reasoned away:

1. A process is killed between writing the journal and syncing it. The next one reads the entry from the page cache and finishes the update. Then the power
   fails, and the files are new while the journal knows nothing. Recovery now syncs the journal that it acts on. The test found this only once it
   mixed a kill with a later power loss.
2. Dropping synced entries from the journal needed no fsync, I thought, since losing that write only makes recovery check more. But the next write goes to
   the same file, and if it tears, the other file's old entries come back, maybe hours old. Recovery then restored files that the agent had deleted since.

After both fixes, 3,000 seeds (15,130 injections of each of the three kinds) passed.

A third bug was found by reading, after the store's own ([log-and-summaries.md](log-and-summaries.md#a-failed-fsync)). The simulated fsync could fail,
but a later one then wrote everything, which Linux does not do. With a failed fsync of one journal file, the next open read it from the page cache,
took it for durable, and overwrote the other. A power loss then left no valid journal, or one from before a confirmed command. The file is now written
again after the failure, which makes its pages dirty. Writing it again at every open, as the store does, would add a block write to each
command that runs without a daemon, and a write to the one file that must stay intact.

The simulation was checked once against a real file system: ext4 on a loop device, whose image was copied just after a checkout of 450 files and an
fsynced edit of one, and then mounted. All 450 differed from the manifest. `weir status` repaired 449 and reported the edit. A checkout of a 400 MB file
onto the same 300 MB file system failed with `No space left on device`, and left the tree clean at its old manifest.

## Three wrong answers that needed no power loss

Trying weir in containers and on failing disks showed that the rules above were wrong in three ways.

| Trial | Result | My wrong assumption |
|---|---|---|
| Kill the daemon after a checkout and three edits, and run the next command in a new mount namespace | The deletion, truncation and revert were reversed, and the commit left them out | A new mount id means a lost page cache. Every container start has one. Before Linux 6.8 ids are also reused, which hides a real loss |
| Check out on a thin volume whose pool is full | Exit status 0, and later 108,894 zero bytes on `main` | A later `syncfs` that succeeds proves the earlier writes. The kernel reports a writeback error once, and marks the pages clean |
| Check out under `RLIMIT_FSIZE` | 2,000,000 of 2,688,895 bytes were committed as an edit | A write stops at a page or a chunk |

### Timestamps, used in the safe direction

I had rejected timestamps because a *later* ctime does not prove an edit. But an *unchanged* ctime does prove that no edit reached the disk. So each transition
now records when it ended, and only a file that no timestamp shows as changed since is repaired. For a missing file the evidence is its directory's ctime.

That leaves the files that look like a lost write and have a later ctime. Nearly all are edits.

| Option | Verdict |
|---|---|
| Repair and report, as before | Undoes the agent's work, and an agent does not read notices |
| Take them as edits | Commits a revert in the `touch` case above |
| **Keep them, and make `commit` ask, but only if the cache is known to be lost** | Chosen. It is the only one that is never wrong. My earlier objection, manual repair after every power loss, no longer holds: untouched files are still repaired |

The end time cannot live in the journal alone. Its last write is not fsynced, and ext4 commits the agent's `unlink` after 5 s and that data after 30 s, so a recovery would
usually see an unfinished update. A second fsync would be on the handoff's path. Instead the update sets the times of an empty directory, which is metadata too. Its mtime is a random tag of the
update: I first compared times, but `cp -r` of a half-updated tree would then have made the update look finished.

### Was the cache lost?

| Evidence | Verdict |
|---|---|
| The mount id | Wrong in both directions, as above |
| An unsynced witness file | Writeback has no order, so its survival proves nothing about other files |
| **The boot id, and the inode number of `/sys/fs/TYPE/DEVICE`** | Chosen. That directory lives exactly as long as the superblock, in every mount of sysfs. Where there is none, as on overlayfs, damage without a new timestamp is still repaired, and the rest counts as edits |

Unsynced transitions are now checked by every process that inherits them, not only after a loss. It syncs their files, evicts the clean pages and hashes what the device returns,
since an earlier process may have consumed the error. That costs a reread of at most 20 s of checkouts after a daemon is killed.

### A failed writeback

The failure is journaled, and the next command repairs the files as after a power loss. A file that the agent has edited meanwhile can be neither evicted nor rewritten from the store, and its
clean pages may be absent from the device. Reading and writing it back would race with the agent. `MADV_POPULATE_WRITE` on a shared mapping dirties the pages without storing a byte.

The kernel also forgets the error when it evicts the inode. So the background flush hashes each file after its fsync, and a changed content under an unchanged ctime starts the same check.
Last, an agent may append to a file that is already zeros. That is neither damage nor an edit, so it is kept and `commit` asks.

A short write is now a tear like any other, but only in the version that an unfinished update was writing. Deleting the last lines of that file looks the same, so the repair saves a copy.

A symlink cannot be opened for an fsync, so one symlink had turned each flush into a `syncfs`. It is now synced with its directory, which holds on a journaling file system.

### The manifest goes last

A merge or revert stored its manifest before it wrote files, because recovery derived the paths from the manifest's diff. On a full disk the command failed, the files were undone, and the
manifest was pushed all the same. Now the journal lists every path, the files are written, and the manifest is stored last; the entry then shrinks to the two ids. It costs about 100 journal bytes
a file, and one more store fsync if the merge made blobs.

### The thread beside the fsync

A review listed it as having no measured gain, and I removed it everywhere. Measuring afterwards, on a machine with a load of 50 to 60 (medians of three alternated rounds, in ms):

| | Overlapped | In sequence |
|---|---|---|
| A commit's two fsyncs, busy disk | 3.4, 3.7, 6.7 | 7.4, 7.6, 10.3 |
| A checkout of 1,000 files, reading blobs during the fsync | 17.8, 19.9, 15.3 | 16.2, 21.9, 14.1 |

So the commit has it again and the checkout does not.
