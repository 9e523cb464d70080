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

## Still open

Even "never replay" is wrong at times, as git is: the texts do not say which of two equal changes a revert undid. `merge_of_three_bases_keeps_a_change_that_was_repeated_and_reverted` is an expected failure.

**Tried and undone:** at every level, replay the bases from each side, and take the base as unknown if a replay repeated a change and two replays differ. That is what a change that two sides made and one reverted looks like.
On 400 histories (seeds from 0 and from 10,000) 177 of 6,383 merges then conflicted, and 2 were still wrong, against 3 before. So the wrong merges do not all pass through such bases.

**Not tried:** recording in each commit which write a line last had, as a mark-merge does. It needs an identity for lines, which commits from git and HTTP lack.
