# A tree's `.git` shares no commit id with any other repository

## Problem

A tree's `.git` had the ids of an export as far back as the root or an imported commit. git could therefore merge a pull from a git server, an export or another tree. weir had no record of the
pulled commits, took them for private ones, and squashed their changes into the task. If one of those landings was reverted later, the task landed it again.

0.5.0 guessed which commits were pulled, from HTTP URLs in `FETCH_HEAD` and the reflog (174 lines). That missed a pull from a path, and a squash that git had committed. It also refused honest edits after a discarded squash, and failed on `--filter=tree:0`.

The twin oracle (`e2e/git_directory/twin`) runs one random sequence in a tree and in plain git with the whole history. On the code of 0.5.0, weir accepted a different result in 6 of its first 48 episodes, each with a pull. In one of them the cause was not the pull: see below.

## Options

| Option | Result |
|---|---|
| Recognize more pulls | The state after `pull --squash` and `commit` equals that after an edit. No guess can tell them apart |
| True ids everywhere, with `shallow` | With two fork points, `git merge` and `git diff main...HEAD` fail, `git rebase` restores a deleted file, and `git revert` of the tip deletes every file. Ids for 10 million old manifests would take an estimated 8 hours |
| A `git-remote-weir` that fetches | It adds a path and removes none: URLs, paths and `--squash` still work |
| The header `weir-manifest` on roots and imported commits | Closes servers and exports: 4 accepted differences in 96 episodes of a prototype became 0. But two trees then have the same root, so `git pull --squash ../other main` still lands reverted work. An import into another cluster would also refuse the root as abridged |
| **A random value of the directory, in a header of each root and abridged commit** | Chosen. git itself refuses every merge as unrelated, squashed or not |

A rebase needs no merge base, so weir refuses its result, which descends from no commit of the record. A copy of `.git` has the same random value. For that, weir refuses a `HEAD` with the header of a manifest
that the record lacks. An import strips both headers before it compares a commit with the manifests.

## Cost

`git rev-parse HEAD` differs between trees and from every export. A harness must name commits by their weir ids. Packs are still shared, since they are matched by blobs. The handoff does no new work.
`--allow-unrelated-histories`, and a squash from a copy of the same `.git`, still turn landings into edits, as copying the files would.

## A rebase back from a pulled history

After `git pull --rebase`, whose result weir refuses, a rebase onto one of the tree's own branches replays the pulled landings without their headers. weir took them as private commits, which undid a revert in seed 21369.
A replay keeps the author, the author time and the subject, so weir can compare those with the pulled commits. The question is which commits count as pulled.

| Option | Result |
|---|---|
| A `pre-rebase` hook that stops the pull | Not built: the hooks are the user's, and `core.hooksPath` or `git reset --hard FETCH_HEAD` avoids it |
| The manifests | Not built: a scoped leaf lacks them |
| All that `FETCH_HEAD` and remotes' refs reach | Not built: it refuses every cherry-pick from an upstream repository, and the next fetch overwrites `FETCH_HEAD` |
| **Each unrelated history to which the reflog shows that `HEAD` moved** | Chosen. It compares the reflog's ids and reads none of its messages, so a pull, a rebase and a reset are one case |

Three details came from reading the first draft. A commit that an earlier reflog entry names is the user's own, or else a second visit would refuse the task's original commits. Entries from before a migration do not count,
since an amended private commit's original is unrelated afterwards. Another tree's root can name a manifest of this record, like an amended root, so the directory's value decides.

A cherry-pick from a history that was checked out leaves the same state, and is refused too; `--no-commit` gives it a new author line. The rule lasts as long as the reflog entry, of which pruning keeps 100.
It runs only after git has moved `HEAD` to a private commit, so the handoff does no new work.

## git's own `fetch`, `pull` and `push`

Without a remote, `git fetch` exited 0 and did nothing, and `git push` suggested adding one. A remote named `origin` would break `git remote add origin`, and give tools a false URL. A sole remote of any name is git's
default, so `.git/config` has the remote `weir`, whose helper is an alias that prints the weir commands. `url.insteadOf` sends the name `origin` there until a remote has it.

With a second remote that is not `origin`, git had no default, and `git fetch` exited 0 without fetching. git runs no weir code between `git remote add` and `git fetch`.

| Option | Result |
|---|---|
| Define `origin` in `.git/remotes`, or with `remote.origin.vcs` | By git's source, `git remote add origin` fails |
| No remote, and `branch.NAME.remote = origin` | Rejected on paper: `git fetch` does nothing on a branch that git created, and fails beside a sole remote that works in plain git |
| `includeIf "hasconfig:remote.*.url"` | Rejected on paper: an include cannot remove a remote, and git then refuses remote URLs in the user's own conditional includes |
| **`fetch.all`, and a helper that removes it and the remote `weir` once another exists** | Chosen. The first fetch reaches every remote, and later ones are plain git's |

git 2.37 to 2.43 use a sole remote and ignore `fetch.all`, so there the first fetch needs `--all`. No option was found for them. The test ran on git 2.47 and 2.56.

## What the oracle leaves out

It skips a git command that applies a gap commit, for which plain git has no counterpart. It also skips a rebase onto an ancestor that lacks landings: plain git flattens those into the task, which
then lands a deleted file again, and the tree's linear history needs no rebase. Without a hub, a scoped leaf's rebase onto an *older* commit replays no landing where git replays them all. That loses nothing,
since the task then starts before those landings, so outages rebase only onto the tip.

## Results

| Seeds | Differences | Cause |
|---|---|---|
| 100 to 399 | 6 | The oracle: five kept a file that a hook had edited before a refused commit, and one flattened landings |
| 1,000 to 1,599 | 0 | |
| 10,000 to 11,999 | 1 | After `git commit --amend` of a landing, weir commits a child of that landing and the twin committed a sibling, so a later `HEAD~1` differed. weir's parent is deliberate, and the twin records it too |
| 20,000 to 21,999 | 1, and a crash of the oracle on an amended root | A rebase back from a pulled history, as above |
