# An import decides from the whole repository

## Problem

An import looked only at its own leaf. A scoped or outdated leaf lacked commits that the hubs had, so it stored them again as [copies](../bugs/git-bridge/one-git-commit-as-two-manifests.md).
Merges match copies only [within bounds](../bugs/git-bridge/copy-is-missed-after-many-pointer-manifests.md), past which a landing could drop a change. Three fixes had each widened a bound.

Nor did an import notice that git's `main` had been force-pushed. The landing merged the new head into the tip, so the commits that git had dropped stayed, with exit status 0.

## Options

None of these was timed.

| Option | |
|---|---|
| Match copies without a bound | Every merge beside an old branch would read the history back to that branch's start |
| Refuse imports on scoped leaves | The least code, and it removes a documented use |
| Ask a hub for each git id, through `/v1/revision` | No new route, but a commit that was made in weir, or that came from a stream, has no git id, and those are the copies that the bounds miss |
| Ask for the manifests of the commits' seconds, and fetch them | At 5,000 pushes a minute, each second has 83 manifests, each with its files |
| Ask with each commit's second and a 32-bit hash of its text (chosen) | The hub answers with the likely manifests, and the pointers between them. The leaf fetches those, and its usual comparison decides, so a collision only costs a fetch |

A full leaf only pulls. Without a hub the import ends with exit status 4, where it used to work offline. Two imports at the same time can still make copies, so the matching stays.
The tests of that matching had made their copies with a scoped import; they now run the import on an empty store, and push its result.

## Force pushes

A force push, an outdated clone and a second git repository with other commits all leave one state: the source's branch lacks a commit that git had on it before. So all three are refused, and `--allow-divergence` accepts.

- **Which commit?** The first idea was every imported ancestor of the tip. After one accepted force push the dropped commit is such an ancestor for good, so every later import would be refused.
  The check takes only the newest commit on the mainline that came from a git branch of that name, and this leaf's imports that have yet to land.
- **Not other forks.** Another person's push that waits for its checks is an open head too, and would refuse every import.
- **Agents' landings do not count,** so work still flows both ways without the option.

Cost: the search reads the mainline back to the last import, or to the root if there was none. A clone whose `main` is behind needs the option, or a `git pull`, even to import another branch.

**Tests.** `git/outdated_leaves.rs` in the end-to-end tests, on full and scoped leaves, with and without a daemon.

**Wrong guess.** The hint first said to import with the option, and then revert. After `git commit --amend` both commits have the change, so that revert deleted a file that git still had.
The revert comes first, and the new commit then adds the change again. After a pure rewind nothing lands, so the option is needed until git's branch has a new commit.
