# git's trees are written while a checkout writes its files

## Problem

[At full size](where-the-time-goes.md) the receiver's `.git` took 52 ms against a target of 20, the rest of its checkout and the reads 41 against 20, and a new sandbox 3,653 at p99 against 500.
This is a profile of two machines of `fleet local --shared` over 60 s, with about 75 checkouts of 1,400 files and 50 commits. A sample is 1.7 ms of CPU on a busy host.

| Work that grows with the changed files | Samples |
|---|---|
| Editing, hashing and packing trees | 560 |
| Pruning and syncing packs, in the background | 500 |
| Comparing the trees with the index, and splicing | 340 |
| The server's update | 290 |
| Compressing blobs that the leaf had not packed yet | 265 |
| Stat data and lengths | 255 |
| The diff; the plan; moving the tree's own index | 185; 70; 130 |
| History, with the trees of the fork point and its gap commit | 155 |

No row dominates. A timeline showed that the command's thread was idle during the server's update and the fsyncs, and that the new index waited for the trees, the history and the stat data in turn.

## Design

After its plan, an update announces the move. The thread that has read the old index then writes the trees to an unfinished pack, and compares them with that index. The command's thread reads the stat data as soon as the server has answered.
The update of `.git` then writes the index at once, beside the history.

| Case | Handling |
|---|---|
| The checkout fails, the tree moves again, or the packs have changed | The update drops the prepared work, which deletes its pack |
| The preparation fails | The update repeats it, and reports the error |
| git has staged files that the new index keeps | The trees are used, and the comparison is repeated |
| A file changes after its stat data was read | It no longer has that stat data, so git reads it. The scan still follows, and zeroes the entries of the paths that it reports |

The wait for that thread counts as the stage `tree_git`, so `.git`'s time is the sum of that and `git`.

## Each change

A script replayed 20 handoffs into one sandboxed tree, with fork points from 5,000 landings of the fleet's workload and every blob in the shared packs. The median changed 740 files, or 7,300 in the large variant.
The figures are medians of single runs, on two cores of a busy host and tmpfs, where an fsync costs nothing. Other loads doubled or tripled some runs, which are left out unless they are named.

| Change | Without | With |
|---|---|---|
| The trees and the comparison run beside the files (28ed62b9): the whole checkout | 35.0 to 39.6 ms, and once 46.8 | 37.4 to 38.6 |
| So do the stat data (the same commit) | 37.4 to 38.6 | 33.3 and 35.9 |
| A pruning searches pack indexes in memory, and builds no set of the leaf's blobs (3921f30a): one profile each, the first with more private blobs | 260 ms of CPU | 35 |
| A diff looks a one-sided path up only in the shared layers (2aa7bd30): five alternated pairs of the large variant | 12.5, 12.6, 24.6, 17.5, 14.6 ms | 10.0, 9.9, 16.9, 12.2, 18.5 |
| The server visits a node twice for its stat data, and not seven times (48e721f8) | | No gain beyond the noise |
| An iteration from a path uses the layers' filters (9fec974c) | | Not timed alone |
| A new tree's files are listed once (c6fe064a): `worktree add` in the quietest round | 191 to 286 ms; 151 to 220 before any of these changes | 146 to 224 |

**I expected the overlap to hide the trees' 10 ms. Alone it gained nothing.** Both cores were already busy, and the update had run the trees beside the stat data, which were now alone on the critical path.

## Together

An idle host ran `fleet local --shared --machines 8 --hubs 3 --duration 35 --warm-up 30 --search-share 0.05 --sandbox-share 0.1` three times each, alternately with 4efbfb95 and with that commit plus these changes and
[those to the shared packs](shared-git-packs.md#checkouts-of-old-commits). A run had 75 to 104 handoffs, and no wrong answer or failure. Its receivers are only half as far behind as the full fleet's.

| Mean, ms | Without | With |
|---|---|---|
| Changed files | 756, 671, 667 | 643, 774, 824 |
| `.git`, with the wait for its thread | 41.0, 23.7, 27.2 | 20.3, 27.3, 22.5 |
| The server's update | 4.7, 3.3, 3.0 | 4.8, 6.4, 5.5 |
| The whole checkout | 64.6, 44.5, 48.4 | 42.3, 52.1, 46.2 |
| `worktree add` | 314, 219, 201 | 180, 257, 197 |
| The handoff at p50; p99 | 165, 119, 132; 312, 240, 271 | 119, 134, 122; 404, 249, 194 |

**The gain is within the runs' spread.** The server's update now shares the cores with the trees, and returns part of what `.git` gains.

`working-loop git-directory --round-count 2` ran three times each on a busy host and disk, before and after all changes of this release up to 8eb1db1d. These are each run's faster checkout of 4,800 files:

| ms | Before | After |
|---|---|---|
| Mounted: `git` and `tree_git` | 59, 55, 52 | 36, 39, 48 |
| Mounted: the command | 146, 97, 101 | 81, 102, 100 |
| Plain: the command | 321, 315, 326 | 338, 375, 335 |

A plain tree's writes use both cores, so it has nothing to gain, and it was slower in all three runs. Two of them had a slower disk too. I did not separate the causes.

## Not built

| Design | Why |
|---|---|
| The trees of `main` in the shared packs | By the profile it saves a quarter of the work above, since the comparison must still read them. 0.6.0 reads trees only from private packs, so a leaf could not go back |
| A cache of tree objects for the leaf | Reading them is 2 of 35 ms, and 13 trees need about 12 MB |
| Reading the index while the commit is fetched | It ends only about 1 ms after the plan |
| Writing a new base for mounted trees in the background | `worktree add` took 236 and 244 ms with a new base, and 190 and 198 without |

## What stands in the way

All three targets are missed or unconfirmed. The checkout is bound by CPU time: about 50 ms in the daemon for 740 files, and 90 in the daemon and 40 in the server for 7,300.

| Target | Obstacle, by the replay's profile |
|---|---|
| `.git` in 20 ms | Reading and writing the index take 9 ms before its hash. The trees take 5 and their comparison 2.6. No step of those exceeds 2 ms |
| The rest and the reads in 20 ms | The reads take 11 ms in the fleet and the fetch 5. Before the diff, a request checks its caller's mounts and git's state |
| A new sandbox in 500 ms at p99 | It takes 150 to 250 ms on two free cores, of which the stat data of 60,000 files are about a quarter of the CPU time. The slowest of 6 to 12 handoffs took 278 to 549 ms above. The full fleet was not measured for it |
