# What a merge of `main` costs a task

## Problem

[At full size](where-the-time-goes.md), a merge that conflicted took 544 ms at p50 with the commit of its resolution, against a target of 150. The task has changed three files and `main` thousands.
[An earlier change](git-index.md#a-merge-that-conflicts) had stopped reading the merged files. Each was still an uncommitted change, which every step looked up again.

This is the CPU time of the resolution's commit, for 3,500 of 60,000 files in a sandboxed tree on two cores of a busy host. It is the mean of three profiles.

| Step | ms of 527 |
|---|---|
| Reading the state of git's index: five comparisons of trees | 132 |
| The scan and its checks: about 20 lookups of each path, and the ignore rules of each directory with an added or deleted file | 100 |
| The mount's server, mostly for two listings of all merged paths | 68 |
| Moving the tree's index, one file at a time | 35 |
| The scan for git's new index, which listed the same paths again | 33 |
| Repeating the merge, for the manifest's record | 26 |
| Looking each blob up in the store, twice | 20 |
| git's trees and index | 46 |

The merge itself spent 95 of its 206 ms on the scan for git's index.

## Changes

**The tree remembers what the merge stored** (901a7cd6). The server reports each edit of a stored file, as it must for a checkout. So the connection keeps the merge's changes outside its dirty paths, and drops one
when a listing covers it. A status and a commit take the others as they are, and the commit moves the index to the new tree in one step.
Flags in git's index, exceptions to the ignore rules, `--allow`, possibly damaged files and mount points each select the full scan, as does a new daemon.

The same commit stops looking up each blob of a merge while the store knows of no damage. A merge takes its content from visible manifests, or has just stored it.

**The merge visits the smaller side** (e7130989). It is a function of the diff from the base to their side, and only conflicts depend on the order of the sides. So with one base, and at most 512 changes of ours, the sides are swapped
if theirs has more. Conflicts of content are then merged again in the caller's order. Any other conflict, or one at a renamed path, repeats the whole merge.
A test compares both orders for 2,000 random pairs. It fails if the conflicts keep the swapped order, and without the exception for renames.

**The daemon reads the merge's index while the agent resolves the conflicts** (88abbaeb), half a second after the merge, and only if git has changed neither that index nor `HEAD`. This moves the work and does not remove it:
an immediate commit still pays, and so does one after `git add`. Three of the five comparisons now run only if a revert is still possible.

**git's trees are written beside the merge's files** (7fec3ab3), as a checkout's are.

These are the medians of three alternated runs through a sandbox's socket, in ms, on the busy host. The commit follows the merge after 1 s.

| Build | Clean merge | Merge that conflicts | Its commit |
|---|---|---|---|
| Before | 136, 147, 148 | 345, 335, 280 | 410, 416, 360 |
| The remembered changes, and the index read ahead | 131, 129, 114 | 138, 137, 145 | 169, 133, 145 |
| Also the smaller side, no blob lookups, and no examination of the deleted files | 136, 89, 103 | 154, 106, 107 | 90, 86, 80 |
| The same, with an immediate commit | 164, 105, 105 | 144, 107, 133 | 182, 166, 165 |

So reading ahead gains about 85 ms. In single runs the smaller side took the stage `merge` from 22 ms to 13 and the commit's `manifest` from 20 to 4, and the blob lookups took `plan` from 10 to 2.
The last change was timed later, on a saturated disk. A clean merge went from 233, 225 and 183 ms to 198, 141 and 161, and one that conflicts from 221, 219 and 202 to 206, 161 and 192.

| Tried and dropped | Result |
|---|---|
| An `lstat` of each file that the merge had deleted, instead of loading its ignore rules | The 175 lookups through the mount took 16 ms of the command's CPU time, against 5 for the rules. The remembered changes now answer that |
| Writing git's trees between a commit's fsync and the release of its edits | 74, 84 and 68 ms became 83, 71 and 70 for three files, and 170, 166 and 183 became 143, 144 and 197 for a resolution. That is within the noise |

## All changes together

An idle host ran `working-loop git-directory --merges --changed-file-counts 3500 --round-count 4 --landing-age-seconds 3` three times, alternately with 7fec3ab3 and with that commit less these changes.
It uses the command line, and commits at once, so nothing is read ahead. These are the medians, in ms.

| Tree | Command | Without | With |
|---|---|---|---|
| Mounted | Clean merge | 81, 95, 97 | 68, 71, 62 |
| | Merge that conflicts | 219, 246, 266 | 103, 104, 94 |
| | Its commit | 264, 271, 268 | 124, 116, 99 |
| | Its commit without a `.git` | 227, 246, 210 | 27, 26, 29 |
| | A commit of 10 files | 34, 36, 33 | 35, 36, 34 |
| Plain | Clean merge | 217, 243, 258 | 230, 200, 240 |
| | Merge that conflicts | 323, 311, 338 | 302, 303, 338 |
| | Its commit | 260, 311, 298 | 254, 266, 275 |

A plain tree gains nothing beyond the runs' spread.

## What stands in the way

**The target is missed.** The merge and an immediate commit take 193 to 228 ms instead of 483 to 534. The fleet's agents pause before that commit, but no fleet with a conflict has run since.
Without a `.git` the two take 67 to 79 ms, so two thirds are git's.

| Cost | ms of CPU | What would remove it |
|---|---|---|
| The trees of the merged files are hashed three times: for the other parent, for the staged index and for the commit | 12, 15 and 18 | The last two could start from the other parent's trees. The comparison with the index would then read them from the packs, which is half of their cost |
| The index is compared and written twice | 28 and 17 | git needs the conflict's stages, and its format has no partial write |
| The state of the staged index, unless it was read ahead | About 85 | Deriving it from the merge, which would be a second implementation of that state |

## A commit of a few files

**Its scan missed the target of 5 ms too, and is hardly faster.** The retry record's fsync now runs beside the scan, and the manifest waits for it (d0ecd85e). The command also follows git three times instead of five.
On the busy host the stage went from 16.0, 17.4 and 15.8 ms to 16.0, 11.9 and 13.6. With 10 ms added to each fsync it went from 47, 44 and 43 to 32, 33 and 32. The idle host showed no gain.

| What remains in the stage, before git's placeholders became cheaper | CPU, ms | Waits |
|---|---|---|
| git's placeholders | 1.1 | An fsync, which must precede the move |
| Checking the ends of 20 packs, and listing them at each reading of git's state | About 1.2 | |
| Three readings of git's configuration | 0.7 | |
| Finding, checking and storing three files | 0.9 | Requests through the mount |
| The marker, the journal and the manifest; releasing the edits | 1.0 | An fsync of the mount's log, which must follow the store's |

No part is a quarter of the CPU time. The push leaves before the last of those waits. On loopback, the command waits 1 to 2 ms for its acknowledgement after the update of `.git`.
Remembering the packs by their directories' timestamps would save about 1 ms, and needs a rule for a change within one clock tick. It was not built.
