# A leaf packs each blob once, and its trees link the packs

## Problem

In 0.5.0 a checkout hashed and compressed every changed file for its own `.git`: 265 ms of CPU for 4,800 files, in each tree of a machine. Each update also rebuilt a map of all 60,000 blobs, and made four fsyncs for its pack.
Only a first pack was shared, and a mounted tree copied even that, since `link` gives `EXDEV` through the bind mount of `.weir`: 7 to 24 s and 213 MB for each tree.

## Design

The daemon follows `main` once a second, and keeps the new blobs compressed in memory. They become a pack after 10 s or 2 MB. Four packs of one size class are merged, and all are rebuilt when they have twice the bytes that a
rebuild would keep: the tip's blobs, and the latest replaced ones up to a quarter of that, for tasks with older fork points. A checkout links the packs that it lacks, copies pending entries, and compresses only the rest.
The `.keep` file of each pack maps weir's ids to git's, so the directory is the whole persistent state.

| Question | Options | Choice |
|---|---|---|
| Sharing | Alternates: a sandbox that mounts only its tree gets `bad tree object HEAD`, and the leaf must know every tree's refs before it deletes. Hard links: 36 in 1 ms | Hard links |
| A mounted tree | Copies. A descriptor from the mount's server, which needs a message. A detached clone of the mount beneath both directories, from `open_tree` | The clone. It is kept, since closing it waits for an RCU grace period |
| A sandbox's tree (I15) | A link in `.git` is writable. A read-only view of the leaf's directory as an alternate pins nothing, so a rebuild would break a stash. Links in a directory of the tree that the sandbox sees read-only | The last, as an alternate |
| Another file system | Copying each shared pack repeats the base after every rebuild | It copies the needed entries, without compressing them |
| Compression | Stored blobs take 620 MB, and deflated ones 169 | Blobs at level 1. Trees and commits are stored |
| Sealing every second | About five fsyncs a second for each leaf, beside those of commits | Pending entries in memory |
| Which link a tree may drop | An epoch in a list file is wrong after the leaf is restored. Comparing indexes needs a durable record before the deletion | The daemon remembers which packs it merged. Any other link becomes a private pack, and is pruned |
| Which packs to check after a power loss | A list in the record with the boot's id needs one more write | A pack stays writable until it is synced |
| SHA-1 | gitoxide's already uses SHA-NI, and its documentation puts the detection of collisions at 16 to 22% | Kept |

A model of 8 hours at 40 blobs a second with 13 trees gave 0.54 MB/s of writes, 11 packs and a peak of 630 MB, without the replaced blobs. The unit test replaces every file 58 times, as a day does, and
bounds the directory at three times one tree. An idle tree pins its packs until its next two moves.

A run of `fleet local` with 3,000 files and 1,962 landings had two rebuilds. The leaf's directory moved between 1.2 and 2.4 times the first pack's 8.1 MB. With the packs of its 13 trees, each inode counted once, it stayed
between 37 and 60 MB after the first 90 s. No real trees have run through a day's 720,000 landings.

## Pruning, and a wrong guess

Marking and copying the objects in use takes time for the whole tree, so it left the update, which now only drops commits from the record. The first version also deleted the old packs in the background, if git's refs and index
had not changed meanwhile. That is what `git gc --auto` does, and ordinary commands find the objects again. But `git fsck` lists the packs first and opens them later, and failed in a test within minutes of landing.
Merged links disappear after nearly every checkout, so that would have been common.

Now only a command that moves the tree deletes packs, behind its placeholders. git may have named an unused object since the marking, so that command walks the objects that git has added, and keeps the packs if it
finds one. git also writes no object that a pack has, and only touches that pack. weir therefore dates its packs two minutes back, and keeps one with a recent mtime.

## Checkouts of old commits

In a fleet of 12,000 agents where one task in 20 forked up to 60,000 landings back, the agents' machines saturated. The stage `git` of such a handoff took 13.5 s on average, for 56,000 files. But that of a task's start took 7.5 s,
and that of a commit 1 s. The causes came from reading the code, and a script reproduced the first two: on two cores, one tree checks out four commits of 30,000 new blobs, and three others four of 500, one of them meanwhile.

| Cause | Change | Without | With |
|---|---|---|---|
| One lock covered every new pack, so that trees compress a blob once | A pack does not wait for one with over eight times its blobs (2e51ab76). Both may then compress the same ones | The small checkout: 1,891 to 3,822 ms | 134 to 466 |
| Old blobs double the packs. Each rebuild copied the tip's blobs, and made every tree prune its link to the old copy | A pack with most of the blobs to keep stays, if seven eighths of it are in use (0ef335be) | The daemon wrote 768 MB, in 19.0 to 19.8 s of CPU | 469 MB, in 18.7 to 19.2 s |
| A rebuild makes all of a tree's links private, which counted as overdue, so a command pruned them itself | It does so only if the last update's maintenance is unfinished (8eb1db1d) | | Not timed |

Each is from three alternated runs on a busy host and tmpfs. A rebuild also checked each entry of the tip's pack against its CRC, which now happens less often.
The large checkout still takes 2.2 to 2.7 s, to decode and compress its blobs. A fetch that is being packed still occupies the thread that follows `main`, so checkouts meanwhile compress `main`'s new blobs themselves.

## Figures

These are from a machine with a load average of 60 to 130, on two pinned cores, with 60,000 files and a build without LTO. They show where the time is, and are no comparison.

| | |
|---|---|
| The base pack, with libdeflate at level 1 | 149 MB. 0.5.0's, with zlib-rs and the trees, has 160 MB |
| What a second, mounted tree's `.git` has of its own | 11.6 MB |
| `worktree add --mount`, with and without `.git` | 309 to 376 ms, and 93 to 482 ms; three runs. The target of 100 ms for the difference is missed here |
| From no leaf to `git status` | 7.7 to 9.1 s in three runs. The target of 6 s is missed here |
| Of one such clone's 16 s of CPU | Deflate 3.1 s and SHA-1 0.8 s. Both cores were busy, so the overlap with the download saves only the second decoding |
| The blobs that arrived before the clone subscribed, and were packed afterwards | 22% of the bytes in a plain clone, and 5% in a mounted one |
| `.git`'s part of a handoff of about 20 files, mounted | 40 to 135 ms. In a profile 36% of the daemon's time was the kernel clearing fresh pages, and 3% was deflate |

A first pack without compression would save about 2 s of CPU by our estimate, and write 616 MB that a background rebuild must compress anyway. It was not built. Neither was ISA-L's faster deflate, whose build needs an assembler.
