# When a confined token's landing closes another agent's head

## Problem

A token that may not close `alice/task` closed it by landing a source that contained the task and undid it. A handoff has the same shape: the receiver continues the sender's commit on its own branch, often edits the same lines, and must close both.
The options were compared on paper.

## What counts as brought in

| Option | Result |
|---|---|
| The new tip has each changed file exactly | Any handoff whose receiver edits a file leaves an open head, whose sandbox is gone |
| Merging the head again changes nothing | The same, for edits of the same or adjacent lines |
| Refuse the landing | A receiver may rightly replace the sender's approach |
| **No file or hunk of the head is undone in the source** | Chosen. It is the test for [reverted landings](reverted-landings.md), follows renames, and reads no content for an untouched file. Overwriting a file with other content counts as an edit |

That overwriting closes the head was questioned later, and stays. The token may land that head unchanged, which closes it, and overwrite the file in a second landing. Both orders end with the same tip, the same closed head, and the sender's
version in the history. A rule by which some line must survive would stop no such token, and would leave a head open after each handoff that corrects a one-line change.

## The changes of a head

| Option | Result |
|---|---|
| The diff of each commit with one parent | Missed a fix that was made in a merge |
| For a merge, also the paths that differ from every parent | Misses a merge that takes one parent's version, and so reverts the other's |
| **The difference from the newest landed or own commits on which the foreign work builds** | Chosen. One diff for each head, where there was one for each commit |

## Cost

The check runs in the branch's queue, only for a token with `--branch` whose source brings along a head of another branch. It adds a search for a merge base only if that work has merged something.
