# A new branch never joins a protected one

## Problem

The check of a new branch's name returned early for a protected name. `weir checkout main --new-branch release` and `commit --push` then landed the task, and all of `main`, on `release`.
git rejects that push as not a fast-forward. Any `land --into NAME` protects a name, so an agent cannot know them all.

## Options

| Option | Result |
|---|---|
| Allow the name if the start commit is in that branch | An old commit of `main` is in `release` too, and the task still lands there unasked |
| Refuse only at the time of naming | Misses a leaf that is offline, and a branch that is protected between the naming and the push |
| **Refuse at the naming, and check again before an implied landing** | Chosen |

The tree already records the names that it chose. Before a push lands a commit on such a name, the commit and the tip must have a merge base on that branch. The tree that started
`release` passes, and one that chose the same name for other work does not. `merge --all-heads` has the same test, so they share the code. `land --into` stays explicit, and is not checked.

git may still switch to a protected branch that weir wrote into `.git`, wherever git has moved it: that is how `git merge --ff-only task` on `main` works. Any other protected name from git is a new branch.
A protected branch without a tip has nothing to join, and its first commit must be able to name it.

## Cost

One lookup of the leaf's own branch records for each new name, and no request to a hub beyond the one that was there.
