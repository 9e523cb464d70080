# A command refuses while git's HEAD has work or a position that weir lacks

## Problem

weir took the changes of a `git commit` for uncommitted edits. `git status` was clean, so an agent had no sign of them. With exit status 0 and no notice:

- `weir checkout main --new-branch B` carried task A's checkpoint into task B, with which it landed.
- `weir push` reported an acknowledgement without it, and `weir tag` permanently tagged the older commit.
- `weir restore` went back past it, and `weir merge` took it off the branch.

Three relatives had the same cause, that weir kept its own idea of the position where git's had changed. After `git checkout HEAD~1` it kept the previous branch, and
landed half a task. It read one level of `ref:`, so after a checkout of a symbolic ref it kept the previous task as the parent, and committed the deletion of that task's
files. With `core.preferSymlinkRefs` it read through the symlink, and took every `HEAD` for detached. Each was reproduced on 0.5.0 with ordinary commands.

## Options

| Option | Result |
|---|---|
| A notice | Agents act on the exit status. The wrong content still lands |
| Publish the private commits implicitly | A checkpoint becomes permanent without a command that says so, and skips `commit`'s checks |
| Leave them on their git branch at a checkout, as git does | It needs the files of `HEAD` apart from the edits on top of them, which weir does not track. It does nothing for `push`, `tag` or `restore` |
| **Refuse while they change a file** | Chosen. One comparison of two git trees, whichever command made the commits |

The comparison is of commits, not of files: after `git commit` and `git restore --source HEAD~1`, the files equal weir's commit, and a checkout would still drop the work.
Private commits without a net change stop nothing, so a rebase that only rewrites messages costs no step.

The first version looked for the nearest commit that weir wrote, and reported nothing without one. So `git commit` in an empty repository was still silent. It also compared a
`git merge --no-ff` with its first parent, and refused a tree in which weir had nothing to commit. The base is the one that the tree follows, or the empty tree.

`push` sends first and fails afterwards. Refusing first would hold back commits that are at risk on one disk.

The states that `weir commit` itself refuses, such as a stopped rebase, are reported first. Otherwise the hint would name a command that fails. For the same reason `restore`
may undo the files that a reset left behind: `commit` refuses those, and names `restore`.

A detached `HEAD` could have meant the branch of its commit. That makes a second head of the task, or on `main` lands an experiment, so it means no branch.
At first only `.git` recorded that. Deleting it, or just its index, attached the tree's last branch at the older commit, and `land` then landed half a task. So `.weir/detached` has the commit and the last branch,
is written before the tree follows git, and decides whenever weir writes a new `HEAD`. A flag would be wrong after a kill between a commit and its removal; a position stops matching by itself. An attached tree pays a few failed `open` calls, and no write.

reftable could be supported, but the barrier holds leases on `HEAD`, `index` and `packed-refs`, and a reftable stack has no such single file. `git refs migrate` undoes the migration without loss.
git 2.56 ends that migration with a segmentation fault if its configuration has any `includeIf "onbranch:"`, also in a plain repository; removing each section of weir's configuration in turn showed that. weir's condition
makes git quote the barrier's message, so it stays, and the hint unsets it for the migration.

## Cost

A tree in which git has never run has no recorded position, and the check returns before any read. Otherwise it reads `HEAD` and one ref, and opens the object database only if that commit is not weir's.
It starts no process, and syncs nothing. One existing test changed: it ran `checkout --new-branch` on top of an amended commit.
