# `push` compares git's refs with those that weir wrote, and reads no reflog

## Problem

`weir push` lands the commits that the tree made on `main`. If `git reset` had taken one off the branch, weir found that by parsing up to 100 reflog entries, and followed renames by their messages.
`git branch -D main` deletes the reflog, and `push` then landed the dropped commit. Earlier fixes had each added a case: expired reflogs, renames, moves between two entries.

## Options

The first two were rejected by working through the sequences below, which are tests of the third.

| Option | Result |
|---|---|
| Land only what git's ref contains at the push | weir itself moves git's `main` at every checkout, so leaving a commit would cancel it |
| Compare at every command, and save the result | After `git reset HEAD~1`, `weir status` and `git reset ORIG_HEAD`, the ref equals what weir wrote, and the commit stays cancelled. Restoring whatever the ref contains fails too: after `git branch -m task`, weir writes a `main` that has the commit |
| **Compare each ref with the value that weir wrote, and save the result just before weir rewrites the refs** | Chosen |

A commit that the written value contains and the current one lacks is cancelled. A recorded commit at which git has put the ref is pending. A deleted or renamed ref contains nothing.
Between updates the answer is computed afresh, so only the last state counts, however git reached it.

A cancelled commit is also pending while it is checked out on its branch. That is not saved: looking at a dropped commit must not land it later.

The reflog also told whether git had fast-forwarded `main` to a task. No weir command can put a protected branch at a task's commit any more, so that state alone is the evidence.

## When the refs cannot be compared

An update deletes git's loose refs, saves the values that it writes, and then publishes `packed-refs`. After a kill between the last two steps, the old `packed-refs` differed from the saved values, and looked like
a move by git back to the dropped commit. `push` landed that commit in each of 5 runs of random kills, after 3 to 26 kills. git cannot change a ref while an update is pending, and its moves are saved before the update starts.
So the update creates a marker file, unsynced, and no comparison is made until the next barrier finds a real `packed-refs` and deletes the marker.

The same window lost the ref of a private branch that weir replaced: its loose ref was deleted, and `refs/weir/replaced/ID` was only in the unpublished file. That ref is written first, as a loose one.

After `git reset`, `weir status` and `rm -rf .git`, `push` landed the commit that `status` had reported as cancelled. 0.5.0 did not. The result of each comparison is therefore kept beside the statuses, and counts only when there are no refs to compare.
It is written only when it changes, so a command after which git has moved nothing writes nothing.

## What changed

`git branch -m task` on `main` cancels its commits, where the reflog kept them. That is the safer reading, since the user has named a task: `weir land` lands it.
A commit in a tree of 0.4.0 has no recorded ancestors. 0.5.0 guessed them by their author. Without that guess, `push` after a reset first exited with 0 and landed nothing.
The tree's own commit and another agent's fork leave the same state, and the outbox is shared by a leaf's trees, so it cannot tell either. The target of such a reset is therefore recorded as unconfirmed, and `push` fails and names both ways out.
Only a reset from a migrated commit does that: any later commit has its own ancestors recorded, so an unrecorded one is known to be a fork.

A commit that git drops from a pushed task stays a head of that task. It is published, and another agent may have built on it, so only `weir close` retires it. Plain git also keeps it on the server until a forced push.
