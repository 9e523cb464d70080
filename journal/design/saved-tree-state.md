# A tree's state is one record in two slots

## Problem

Beside its crash journal, a tree kept `unlanded`, `unlanded-imports`, `offline-commits`, `superseded-commits`, `rewound-commits`, `own-branches`, `pick-description`, `landing-message`,
`suspended-lands` and `verified-tips`, in three formats. A commit moved between up to three of those directories with no common transaction, and each list of linked or copied files had to name them.

## Options

Every commit changes the state, and a commit on a task must not sync it. A commit on `main` must, and had one fsync for it.

| Option | fsyncs, task and `main` | Result |
|---|---|---|
| One file, replaced by a rename | 2 and 2 | Two more on the handoff |
| The same, without the fsync for a task | 0 and 2 | A power loss can leave the file empty, with the unlanded commits of earlier commands |
| A log of versions | 0 and 1 | Its compaction puts fsyncs on some handoffs |
| In the crash journal | 0 and 0 | `push` must work in a tree that cannot be opened, and an update of `.git` writes the state too |
| **Two files with a hash and a version, written in place** | 0 and 1 | Chosen. A write never goes to the file with the newest synced version |

The first synced write of a tree also syncs the directory. Since the inodes stay, the hard links that survive `git clean -ffdx` stay current.
The five sets became one list with a status, so a commit has one status and changes it in one write.

## What stays outside

| State | Why |
|---|---|
| `landed` | It gains a line with each landing, and any line can matter after a restore. In the record, each commit would rewrite all of them |
| Operation records | The caller deletes them, from another process, after it has printed the result |
| `running-commit` | It is written while the manifest is being stored, to repair the record after a kill |

The descriptions of a pick and of a conflicted `land` were to move into the journal's pending merge. Both outlive it: a repeat of `commit --push` recognizes its commit by the pick's
message, and the landing's message is used after the resolution is committed. So they are fields of the record, each with the parents that it applies to.

The positions at which git has detached `HEAD` had a file of their own for a while, and are a field now.

## Migration

The separate files count while neither slot is valid. The first write reads them, is synced, and then deletes them. A kill before the sync leaves them in force, and one after it leaves files that are ignored.

## Cost

With `strace` on the daemon over 20 runs of `commit --push`, 0.5.0 and this design sync the tree's own files equally often: 2 times a commit on a task and 4 on `main`. The other options were not built.

The code did not shrink. With the comparison of git's refs, which replaced the reflog's parser in the same change, it has about 75 more lines, of which 85 read and delete the separate files.

Heads on unprotected branches are kept in case their branch turns out to be protected. The first version kept the newest 64. After more tasks during an outage, `push` then exited with 0
and left an earlier fix on `release` as a fork, where 0.5.0 landed it. The list has no bound. Each commit removes the entries that are no heads any more, so it has about 110 bytes for each of the tree's open tasks.
With 1,000 of them, the median `commit --push` took 30.8 ms, and 28.0 ms with the bound; with up to 50, 16.0 and 16.4 ms. That is one run of each, side by side, with test builds on a busy machine.
