# When a replay of merge bases may be trusted

## Problem

A virtual base is built by [replaying edits](merge-bases.md), which is fast but not associative: if two bases make one change and one of them reverts it, the order decides.
Bases were merged like heads when a replay looked uncertain, but [their own bases](../bugs/merging/bases-of-bases-lose-shared-change.md) always took the first clean replay. A clean merge could drop a change.

A generator made that measurable (`criss_cross.rs`). Five tasks set and reset three lines and merge each other, and a line has an expected value if all its latest writes agree.
In 20,000 histories, with about 334,600 such merges, 0.5.0 was wrong in 53 and git 2.47 in 11.

## Options

| Rule | Wrong | Conflicts | Histories |
|---|---|---|---|
| 0.5.0 | 6 | 0 | 1,000 |
| An uncertain replay of the bases of bases is an unknown base, so the file conflicts | 2 | 42 | 1,000 |
| Merge like heads for 2, 8 or 100 more levels, and then the same | 2 | 0 | 1,000 |
| git | 1 | 0 | 1,000 |
| 8 levels, and the second start must be certain too; all four starts must | 2; 1 | 0 | 6,000 |
| 8 levels, and any repeated change is uncertain, also in the last edit | 15 | 0 | 20,000 |
| The same with four starts | 14 | 0 | 20,000 |
| Never replay | 6 | 0 | 20,000 |
| 8 levels, any repeated change is uncertain, and two versions are always merged like heads | 7 | 0 | 20,000 |
| The same with 2 levels, and at the last only disagreeing starts are unknown | 7 | 60 | 20,000 |
| The same with 3 levels | 7 | 3 | 20,000 |
| **The same, and two versions whose merge conflicts are replayed (chosen)** | **7** | **1** | 20,000 |

An earlier trial that made every change which bases share a conflict left 1 wrong of 25,000, and conflicted in 10%.

## Wrong guesses

- **The second row was the plan, and it would have been a regression.** The generator has few rounds. In a storm of 8 agents that each make one common change in each of 60 rounds, every level is uncertain:
  it conflicted in 432 of 480 merges, where 0.5.0 had none. More levels only delay that (360 conflicts with 8, at 200 ms a merge). A repeated change without a revert is harmless, and two starts then agree.
  So the last level asks only for that agreement, and the storm has no conflict.
- **1,000 and even 6,000 histories were too few.** On 6,000, "never replay" had no error and four starts had one, which looked like the end. On 20,000 they have 6 and 17.
- We expected the errors among many bases. Nine of the 15 had two, where merging like heads costs a single merge.
- Merging two versions like heads is not better everywhere. On repetitive text it raised the false conflicts from 3 and 1,209 to 7 and 1,287, in the two sets of 57,600 merges.
  With the replay as the second try they are 3 and 1,137.

## Cost

That storm took 8 s with the old rule, and 12 to 19 s with three levels (single runs on a loaded machine, development build). Without common changes, a merge in the last of 200 rounds of 64 agents took 34 and 35 ms before, and 35 and 36 ms with 8 levels (two topologies, one run each).
A file with `merge=union` keeps the replay's result at the last level, since a union from an unknown base would repeat lines.

## Checking the result against the heads' edits

Even "never replay" is wrong at times, as git is: the texts do not say which of two equal changes a revert undid. So no virtual base is right for every order in which the heads have merged their bases.
But in a wrong merge, the head that wins has written nothing to that line since the bases, and the other has. Replaying either head's own edits on the other then gives the same text, which the merge does not.

| Rule, for a file on which bases and heads differ | Wrong | Conflicts | Histories |
|---|---|---|---|
| No check | 7 | 1 | 20,000 |
| Both replays agree, and differ from the merge: a conflict | 0 | 5 | 100 |
| The same, but take the replays' text | Over 30 | | Stopped after about 2,200 |
| A conflict, only if the replays change no line on which the heads agree | 0 | 1 | 2,000 |
| The same, but take the replays' text | 0 | 0 | 2,000 |
| A conflict, only if building the base met a repeated change | Missed the first wrong merge | | |
| A conflict, only if building the base met that, or had to replay or recurse | 1 | 8 | 20,000 |
| **A conflict, for heads within 1,024 generations of their bases (chosen)** | **0** | **8** | 20,000 |
| No check, on seeds that had no part in the choice | 7 | 1 | 20,000 |
| **The chosen rule, on those** | **2** | **6** | 20,000 |

We first took the false conflicts of the second row for consequences of earlier conflicts. The third row showed that the replays themselves were wrong: both repeated an edit that each head's merges had undone.
Taking their text would need no conflict, but among repeated lines a replay can misplace an edit, and a conflict is never a wrong answer.

The check added no conflict to the 6,464 merges of Flask and pytest, of which only 3 have several bases, nor to 28,800 merges of repetitive text. A merge in the last of 200 rounds of 16 agents took 2.0 and 1.9 ms before, and 2.9 and 5.9 ms with it
(alternated, in a development build on a loaded machine). Larger storms were not timed.

The leader makes the check once, in the job that prepares the merge, and keeps the result for later tips. So a landing with several bases waits until the tip is stored, and uses one of the jobs for long work.
The first version skipped it if a landing added the second base after that job; the leader now prepares such a merge again. It also does so if [the tip has changed a file on which the bases differ](../bugs/merging/edit-landed-during-virtual-base-check.md).

## Still open

Where a head's own merge has undone its edit, the replays differ, and the check decides nothing. `merge_keeps_a_repeated_and_reverted_change_although_the_replays_of_its_heads_differ` is an expected failure.
There is no check for older bases, a renamed file, more than two heads, bases that are merged recursively, or commits that a scoped leaf lacks, [except in `weir land`](../bugs/merging/scoped-landing-overrode-conflict.md).

**Tried and undone:** at every level, replay the bases from each side, and take the base as unknown if a replay repeated a change and two replays differ. That is what a change that two sides made and one reverted looks like.
On 400 histories (seeds from 0 and from 10,000) 177 of 6,383 merges then conflicted, and 2 were still wrong, against 3 before. So the wrong merges do not all pass through such bases.

**Not tried:** recording in each commit which write a line last had, as a mark-merge does. It needs an identity for lines, which commits from git and HTTP lack.
