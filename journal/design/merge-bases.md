# Virtual merge bases by replay

## Problem

Sixteen agents that each edit their own file, and merge one another after each commit, got false conflicts from round 10. The recursion over merge bases reaches the root in such a history, so it had a
budget, and past the budget every difference conflicted.

## Options

A model ran 367,365 path merges. Each cell is wrong content / missed conflict / false conflict. With concurrent edits of a line there is no one right result, and that oracle favours marks.

| Design | Separate lines | Repetitive text | Concurrent edits of a line | Depends on ids | 16 agents × 300 rounds |
|---|---|---|---|---|---|
| **Replay edits onto one base** | 0 / 0 / 0 | 0 / 0 / 118 | 0 / 163 / 182 | 0 | 0.7 ms |
| Recursion without a budget | 0 / 0 / 0 | 2 / 0 / 431 | 0 / 116 / 283 | 1,074 | 4,952 ms |
| The same on each path's own history | 0 / 0 / 0 | 2 / 0 / 430 | 0 / 137 / 488 | 1,105 | 5,125 ms |
| Bid merge by region | 77 / 0 / 50,247 | 117 / 0 / 8,626 | 26 / 6,472 / 81 | 0 | 0.2 ms |
| Terms by Moebius inversion | 0 / 0 / 0 | 0 / 0 / 7,112 | 206 / 658 / 9,055 | 0 | 74 ms |
| Line marks, then bases | 0 / 0 / 0 | 45 / 0 / 4,538 | 0 / 37 / 1 | 0 | 0.5 ms |

A conflict in a base is one line that hashes its base and its sorted sides. That also ends nested markers.

## Renames

Replay by path loses a revert if one base renamed the file and another edited it. The unit of replay is therefore the set of paths that renames connect, and its three-way merge is the ordinary tree merge on those few paths.
Treating a merge that followed a rename as an edit would be simpler, but two such merges would apply one change twice, and undo a revert between them. So merges record the renames that they followed.

## What a merge records

A merge's own edit is its difference from the automatic merge, and computing that needs the edits of earlier merges, down to the root. In the model a list of edited paths took 337 ms to 0.7 ms, and their earlier
entries took a storm of conflicts from 7.5 s to 9 ms. The earlier content is in no manifest, so no node need have it: it goes into the header as a delta.

My first delta was on the committed file. Every unit test passed, and every real commit of a resolution failed, because that file is not flushed when its manifest is built. It is now on a parent's file.

The commit that finishes a conflicted merge merges again to make the record. That keeps the working tree's journal unchanged, and costs as much as the merge: 70 ms for 513 files, where the manifest took 4.

## Merges without a record

Imported and older merges have none. One counts as automatic if it equals the merge of its parents with the next layer of merges checked and the rest assumed automatic; otherwise it is computed exactly.

I expected real histories to be easy. In git's own, the comparison stalled in one merge, looking up each path in each merge between the bases. Such bases are now merged recursively if that takes at most 256 merges. In 25
minutes the comparison then reached July 2013, at least 7,429 merges: no clean trees differed, 8 conflicted only in git and 2 only in weir. 21 took over a second, and the worst 36 s.

`weir-bench history merges --push-count 4000` at a delay of 15, where agents merge all heads and most merges conflict. One run each, on an overloaded machine:

| | Mean | p99 | Conflicted, of 262 |
|---|---|---|---|
| Recursion with a budget | 56 ms | 205 ms | 161 |
| Replay with records, the second merge included | 66 ms | 281 ms | 161 |
| Replay, where no merge ever has a record | 580 ms | 2,352 ms | 184 |

The 184 stayed with the recursive merge off, and with every edit computed exactly, and no path reached the limit. I have not found the cause. The benchmark resolves conflicts by the lowest id, so its histories diverge.

## Repetitive text

With a unique line between two agents' blocks, replay is as good as the true base. Without one, it gave more wrong results than git. Of 57,600 merges:

| | Wrong | False conflicts |
|---|---|---|
| A merge on the true base | 3 | 495 |
| git 2.47.3 | 3 | 1,963 |
| Replay as in the model | 12 | 1,402 |
| Merging the bases pairwise, and replaying only theirs | 17 | 2,266 |
| Requiring two replays to agree; two of three | 15; 11 | 1,800; 1,382 |
| In bases, only a unique line separates two changes | 3 | 21,395 |
| Any conflict in the base conflicts the file | 4 | 1,600 |
| Beside a conflict in the base, only a unique line separates two changes | 4 | 1,641 |
| That, and a conflicting replay tried from 2 starts; **4 starts (chosen)** | 3; **3** | 1,255; **1,125** |

I had guessed that clean replays were misplacing lines. In fact eight of the nine extra errors had a conflict in the base, whose placeholder hid the lines by which the final diff would have aligned.
