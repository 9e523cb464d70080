# During a merge, hooks run on a commit of its automatic result

## The problem

Formatters stash in `pre-commit`. During a merge, `git stash` resets files to our side and deletes `MERGE_HEAD`, so the commit would undo the other side.
0.5.0 inferred what the hook had done from the stash's reflog, `AUTO_MERGE`, mtimes and a sleep, in about 200 lines. Of five stashing hooks, it refused two harmless ones, and lost a change with one under fixed commit dates.

## Options

| Option | Result |
|---|---|
| More cases in the inference | Each fix had added a known issue |
| Behave as git | git loses the change too, and agents land unreviewed |
| A temporary linked git directory, through `GIT_DIR` | Nothing to restore. But the branch is shared, so `HEAD` must be detached, which hooks that check the branch see. A hook that unsets `GIT_DIR` gets the real merge. Not built |
| **Move the branch to a commit of the automatic result, and remove `MERGE_HEAD`** | Chosen. All five hooks commit correctly |

A stash can then reset only the resolution. The markers return, and they stop the commit.

The prototype repeated the merge with `git merge-tree`, whose result can differ from weir's, and which knows no revert. git's index does not serve either: it lacks the markers, and `git reset PATH` puts our side in it.
So the operation `merged_files` returns weir's own result, with content only for the files that have been edited since. `git merge-tree` remains for a merge that git made.

## A conflict that a hook leaves

"The markers stop the commit" held only for the files in which the merge had a conflict. If a hook's `git stash pop` conflicted in another file, the conflict was in the hooks' own index, which weir discards, and the markers were committed.
0.5.0 did that outside a merge, and its inference happened to refuse it inside one. `git commit` cannot write a tree from such an index, so weir fails too, in a merge or not. That is one more git process in a commit with a hook.

## Crashes

The first plan had a recovery file and a lock. Neither is needed. The temporary commit has the merge's parents, so it is the state after `git commit` of the merge, which weir already takes as still pending.
The branch moves before `MERGE_HEAD` is removed, and returns after it is restored, so every intermediate state has those parents. The objects are synced before the ref. The moves are not logged, since weir would take them for the user's.

## Cost

- Hooks see only the resolution as staged, and no `MERGE_HEAD`.
- A hook that stashes the resolution and overwrites that file is obeyed, as in git. 0.5.0 put the resolution back, and failed.
- After a crash, the temporary commit is a private commit until `weir commit`, so giving the merge up needs `weir checkout --force`.
- About eight more git processes and four syncs, only in a merge with a hook.
