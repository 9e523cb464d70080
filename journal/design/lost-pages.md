# After lost pages, files are distrusted by event and not by path

## The problem

The journal lists unsynced files by path, and the kernel loses pages by inode. A checkout wrote `a`, the agent renamed it, the power failed, and the next commit took an empty or outdated file at the new path.
A tester (a model) [found that](../bugs/working-trees/power-loss-after-rename-commits-empty-files.md). The first fix synced the likely new paths when a scan found the old one absent. It guessed them by mtime,
and failed if no scan came in time, if the old path was filled again, or if the file was touched. Two tests were expected to fail.

## The rule

- If the page cache was lost, or a sync failed, while the journal has a transition, recovery marks every changed or new file that it did not repair as `possibly_damaged`.
  One exception is a proof: a file of the transition that has exactly the content that a scan journaled for it.
- A transition leaves the journal only when its inodes are synced. Each unsynced path carries the inode number from the `fstat` that the write or the commit's scan made anyway. The flush compares it with
  the descriptor that it syncs. If one is missing, it calls `syncfs`.

## Options

| Option | Result |
|---|---|
| Sync likely new paths in each scan (`sync_moved_files`) | Three holes, and fsyncs under the tree's lock in `status`. Deleted |
| `syncfs` in each scan that finds an absence | Tried earlier: `status` waited for a build's output |
| Keep a transition for 60 s if its inode is gone | Not built. It trusts the kernel's writeback timer, which is a setting and no promise |
| After a reboot, test each changed file against the versions of every unsynced one | Not built. Quadratic, and blind to a damaged file that was then edited |
| Timestamps instead of inode numbers | Not built. Two checkouts that overwrite one file and create its neighbour look like a rename, so a loop of handoffs would call `syncfs` in every flush |
| Inode numbers in the journal | Not built. It enlarges the one write that a checkout waits for. Without them, a process that inherits transitions calls `syncfs` once |
| Mark by event | Chosen. It needs no knowledge of where a file went |

An inode that weir's own later update overwrites or deletes needs no sync, so checkouts alone never cause a `syncfs`. A stopping daemon calls it only with at most 48 MiB of dirty data, and otherwise
leaves the transition. Always leaving it was the first plan, but an orderly reboot would then question every edit. A command without a daemon always syncs, or the transition would stay for ever.

Marking every new file showed that a mark must not outlive its use: an untracked file that is then ignored would block every commit, and the marks of deleted files would be written with each
journal record. So an untracked file counts only while a commit would take it, and a commit of the whole tree clears the marks of files.

## Cost

- One confirmation after such a crash, also for edits that are whole.
- No system call on the path of a commit or a checkout.
- At most one background `syncfs` for each flush, every 10 to 20 s, while an agent deletes or replaces files that weir has just written or committed. It waits up to 3 s for other dirty data to fall
  below 48 MiB. An earlier measurement of that call gave 78 ms ([working-tree-durability.md](working-tree-durability.md)). Its effect on handoffs beside a large build was not measured.

## What remains

A mark follows its content to another path, and ends if the file is edited after the recovery. A file that is outside the tree, or ignored, during the recovery is not marked.
The `syncfs` is that of the root's file system, and does not cover a volume that is mounted inside the tree.

A hole that a program punches in a text file which is not synced yet is refused as `possibly_damaged`, although there was no fault. That is the documented rule, and stays:
a failed writeback leaves the same bytes once the page is evicted, and nothing reports it before the next sync. `commit --allow` takes the file, and binary files are exempt.

The tests are in `crates/weir-worktree/src/tests/renames.rs`. They simulate the power loss.

## Stores through a mapping

The kernel drops the dirty pages of a killed mount server, and [no mode of FUSE prevents that](../bugs/working-trees/mapped-write-lost-when-mount-server-is-killed.md). Nothing recorded which files were mapped, so the next commit took
their old content. The same rule applies: the event is the unclean exit, and the suspects are the files that were open for reading and writing.

The server keeps their ids in the slots of a file, and deletes it on a clean exit. The next server turns a leftover into a report of ids and paths. The next command marks the tracked paths and every changed file with
one of those inode numbers, which follows renames and hard links, and then deletes the report.

| Option | Why not |
|---|---|
| A new operation in the node log | A server of 0.5.0 could not read that log after a downgrade, and each `open` would lengthen it |
| A new request to the server | A server of 0.5.0 closes the connection on it. With a file, either side may be the old release |
| Mark every edit after an unclean exit | It misses the worst case, below, and questions writes that were not lost |
| Refuse shared mappings | It breaks SQLite's WAL mode and linkers |

The existing mark did not suffice, as had been assumed: it never applied to a file that equals the checked-out one, and that is just what the loss of a file's only store leaves. A commit of other files would have
succeeded without the edit. So a mark also holds for an unchanged file, and `restore`, `checkout --force` and `commit --allow` clear it although they write nothing.

The cost is one 8-byte `pwrite` at a file's first read-write `open` and one at its last release, without an fsync, and one directory listing when a tree is opened. It was not measured. On a full disk such an `open` can fail
with `ENOSPC`, and so can the mount that must write a report. A server of 0.5.0 logs nothing, so a tree has this protection from its next mount.

The tests kill real servers: `store_through_a_mapping_is_not_lost_silently_with_a_killed_server` and the one after it, in `crates/weir/tests/e2e/working_tree/mounts.rs`.
