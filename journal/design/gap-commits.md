# Every abridged commit has a gap commit, and git's `main` needs a proof

## Problem

A gap commit gives git a landing's real first parent. In 0.5.0 it was absent in five cases, among them the oldest commit of a new tree. `git revert` of that landing deleted every file: 6 of 160 episodes of a
prototype oracle on a scoped leaf. weir refused most such commits, but not after a file was put back, and `git cherry-pick` took several landings. The gap commit also had the real author of its manifest, so `git blame` named that author for every omitted commit.

## Rule

After linking, each update gives a gap commit to every abridged commit whose first parent is not the real one. Pruning drops all gap commits and runs the same step again, which replaced its temporary pack of parents.

| Case | Choice | Rejected |
|---|---|---|
| The parent cannot be fetched | The gap commit has the child's files, so the child is empty, and the update is repeated after `weir pull` | No parent: a revert deletes the tree. Failing the update: git stops working offline |
| The author | `weir`, in the replacement | In the commit itself: an import recognizes commits by their text, and a gap commit that is checked out becomes an ordinary one |
| The gap commit follows its own real parent | It omits nothing, and keeps its author and message | |
| `git revert` of a gap commit | Refused, by its message or its content | Making it a merge, which git would not revert: `git rebase` would then skip its changes |

A first version kept the gap commits as roots of the pruning. That kept the files of a dropped landing's parent for one more pruning, which the test of pruning caught.

A scoped tree fetches one more manifest, with its baselines, when git first reads it. A tree that git does not read fetches nothing, and a handoff on an unchanged fork point writes nothing new.

## `main`

A leaf that reached no hub took another's commit on `main` for landed, although it could be a refused git push. `git diff main` then hid unreviewed changes. The alternatives were the newest proven ancestor, which shows
others' landed work as the task's, or no ref. Without a ref git fails, which costs time and no right answer.

## `git describe` and libgit2

Both are limits (docs/reference/limits.md). Writing abridged commits without any real parents would not help libgit2: two histories that share an old fork point, and have different newer ones, still give the old one as the merge base. It would also lose `git describe` there.
