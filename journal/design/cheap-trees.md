# A mounted tree that costs only its changes

## Problem

A mounted tree writes no file, but `worktree add` listed all 60,000 in the daemon and in the server. That took 0.4 to 0.7 s, 12 MB of disk for the log, its copy and the index, and 51 MB of memory.
`worktree remove` walked the tree through FUSE to look for nested trees, which took 2.4 to 3.0 s, and 17 s after a search had invalidated the attributes. After `unmount` it took 95 ms. A plain tree was deleted before the command returned.

## The server's nodes

| Option | Verdict |
|---|---|
| Smaller nodes and a shorter log | Not built. I estimated 150 ms, and 20 MB each of memory and disk with `.git`, which leaves no margin |
| Ask the daemon for each directory at its first use | A tree could not be listed without a daemon, and a checkout of 4,800 files touches 3,200 of the 5,000 directories |
| A shared table, of which a directory is copied at its first change | The same 3,200 |
| **A shared table, with single entries on top** | Chosen |

The base has one fixed record for each node, with the children of a directory in the order of a listing, so the server maps it and decodes nothing. It has the sizes too, which saves a request to the daemon for each directory.
A node is in memory only while it differs from the base or the kernel holds it.

`main` moves several times a second, so no two trees start at one manifest. The leaf keeps one base, and a new tree applies the diff from it in the same transaction. A new base is written once that diff exceeds a sixth of the files.
Two transitions, first to the base and then to the target, needed less code, but a crash between them would have left a commit that nobody asked for.

The tree has hard links to the base and to a copy, so it depends on no manifest that `reclone` may drop, and damage to one file loses nothing, as with the log. If the leaf's first tree is mounted, its `.weir` is a bind mount and `link` fails.
The server then opens the file by its handle on its own mount. Where that is not permitted, it copies 10 MB.

## The daemon's index

A mounted tree needs no fingerprints of unedited files, so its index now holds only the prefixes of its directories, and reads entries from the decoded manifests that the leaf's trees share. It has no file.

## Checkouts

A replaced file used to give its directory new times, and so invalidated the listing. The next search then asked for each such directory again, which made the kernel look every file up twice, so that the next checkout had to
invalidate entries instead of expiring them. Now only an added or deleted entry does that. The price is that `readdir` can report a file's earlier inode number.

## Removal

The server knows every directory named `.weir`, and the mount table has the mount points. Whoever drops the last reference to a mount frees its inodes, so the server keeps one until the command has finished.
A daemon renames the tree into the leaf, and deletes it at the lowest priority. The next daemon finishes what a killed one left. A tree on another mount is deleted in place, since a hidden directory beside it would be the user's to clean up.

## Result

[The figures](../../docs/performance/mounted-trees.md) are from three alternated runs on an idle machine, without `.git`. Adding a tree fell from 380 ms to 65, and removing one from 1.7 s to 12 ms. An idle one takes 9 MB of memory instead of 77, and 1.8 MB of disk instead of 13.
The changes were not measured one by one, and the checkout also lost two checks meanwhile.

- A checkout of 44,000 cached files misses its 400 ms. The server takes 410 to 490 ms of it, and the prototype needed 168 to expire that many entries.
- Removing a plain tree takes 200 ms, and still walks it to look for nested trees.
- After a daemon's start, each tree's first command still lists all its files once, in about 200 ms.
- With `.git`, an idle tree took 11 MB of memory in one run on a busy machine, and 42 MB while git's index was still filled by `lstat`. Its disk was 19 MB in that earlier run, and 33 MB in the later one, whose trees were 44,000 files away from `main`. I did not examine why.

## A faster update

A profile of a checkout of 44,000 cached files had 120 ms in the daemon, 60 for the request, 180 for the transaction on one core, and then 115 of notifications on two. Each row is `tree_files` of four alternated runs on two cores of a busy machine.

| Change | Without | With |
|---|---|---|
| **Expire entries while the transaction runs.** Lookups wait for its lock, so only directories with an answer in flight must wait for its end | 500 to 561 ms | 380 to 489 |
| **A listing does not count as a revalidation** | 380 to 489 | 213 to 258 |

I was wrong above: in Linux 7.3 each notification drops its directory's listing, so a search after a checkout of 4,800 files listed 3,160 directories again. The next checkout then invalidated their entries, and freed the inodes itself.
For 4,800 files the first change is within the noise.

A merge applied its changes to the index one by one, which decoded each directory from the manifest's layers: 16 ms at p50 and 533 at p99 in the full-size fleet. It now moves the index to the stored manifest, as a checkout does.
An eviction of objects held the lock that every first read needs while it examined all of them. It now runs ahead, without that lock. Neither change was timed alone.

An idle tree near `main` takes 12.5 MB of disk: 7.1 for git's index, 2.8 for its trees and 1.2 for the hook's state. One that is 44,000 files away took 27 MB, with a new base of 9.6 MB, which later trees share, and a pack of 7.6 MB.
