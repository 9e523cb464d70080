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
Between updates the answer is computed and not stored, so only the last state counts, however git reached it.

A cancelled commit is also pending while it is checked out on its branch. That is not saved: looking at a dropped commit must not land it later.

The reflog also told whether git had fast-forwarded `main` to a task. No weir command can put a protected branch at a task's commit any more, so that state alone is the evidence.

## What changed

`git branch -m task` on `main` cancels its commits, where the reflog kept them. That is the safer reading, since the user has named a task: `weir land` lands it.
A commit in a tree of 0.4.0 has no recorded ancestors, so after a reset `push` lands none of them. 0.5.0 guessed them by their author.

A commit that git drops from a pushed task stays a head of that task. It is published, and another agent may have built on it, so only `weir close` retires it. Plain git also keeps it on the server until a forced push.
