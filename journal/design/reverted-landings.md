# Landing a fix of a reverted task

## Problem

A task lands, breaks `main` and is reverted. Its agent commits a fix on the same branch and lands again. The task's first part is in the merge base, so only the fix landed, with exit status 0. git does the same,
but with automatic reverts it would be routine.

## Options

| Option | |
|---|---|
| A header that names what a revert undid | It misses reverts made by hand, in git or by an older version, and the leader would have to search every landing since the base for one, and for its own revert |
| Apply the first part again automatically | Someone removed it on purpose, and the fix may be for something else |
| Ask the content: would reverting that landing change the tip? (chosen) | It needs no record, and ends by itself once the work is restored |

The mainline index already knows which landing brought in each base. The check runs only for a source that continues landed commits, or that starts at the landing of its own branch. It reads no content unless every file
of that landing has changed since.

A source that merges the tip first is not refused: its agent then has the tree that will land.

## False refusals

The first version ran an ordinary merge as its trial revert. With `merge=union`, a later line beside the landed one made that merge change nothing, so unreverted work was refused.
The simulator, which has no union file, also saw nine false refusals in 220,000 seeds. The trial now compares each path by itself, without attributes or renames, and a source
that has undone the work too is not refused. We made both changes together. [fix-lands-without-reverted-task.md](../bugs/merging/fix-lands-without-reverted-task.md) has the later changes.

Seed 70121029 of the `landing` profile looked like another false refusal, but the checker was wrong. The tip had undone every change of the landing, and had also edited other lines of one of its files.
The checker compared whole files. It now compares the shared text file slot by slot, in the tip and in the source.
Other text files had [the same gap](../bugs/testing/simulator-misses-reverted-line.md).

## Every landing of the task

The search stopped after a task's last 16 landings, to bound its time. A revert of an earlier one then let the fix land alone, silently. The options were a higher bound, a refusal past a bound, and none.
The first only moves the case, and the second would stop a long-lived branch that has done nothing wrong. So the bound is gone. The check is linear: a refusal took 0.3 ms after 16 landings of one task,
1.4 ms after 100 and 13 ms after 1,000 (one run each, in memory, development build). A task with one landing pays nothing. The search also labels the mainline back to the task's first landing,
which for a branch that is weeks old is the larger cost; a new branch for each task avoids it.
