# A `.git` in every working tree

## The problem

Without a `.git`, jest and vitest selected no tests and passed broken code, `cargo package` took ignored files, and aider ran `git init`, after which
`git reset --hard` and `weir land` reverted another agent's work. So a tree needs a real one that is never stale. But writing it takes 4.1 s for a clone of 60,000 files and
about 240 ms for each checkout on two cores, and a ten-file checkout takes 7 ms. docs/performance/git-directory.md has the method.

## When to write it

This was the design until 0.5.0. [Now every command updates `.git`](git-index.md), and there are no leases.

| Option | Result |
|---|---|
| At the end of each command | 452 against 149 ms for a checkout without a daemon. It is the fallback where there are no leases |
| In the background | Rejected on paper. Readers can be stale, and 3,000 trees spend the CPU and 169 MB each whether or not git runs |
| **On the first `open`, behind leases** | Chosen. Handoff p99 498 against 537 ms without `.git`, and the clone is unchanged. A tree that is already pending writes no file for it, unless the length of its branch name changes |
| No blobs, with a promisor remote | Rejected by an earlier prototype: one `git stash` fetched all 60,000 |

The leases are on new inodes that are renamed into place, so a reader that has the old index mapped cannot prevent one. All of weir's refs are in `packed-refs`, so three leases cover any number.
The placeholders are what makes a dead daemon safe.

## Wrong guesses

- **Garbage in `packed-refs` stops git.** git validates only a header line, and reported an unborn branch. The placeholder is now a bad header.
- **An invalid value in an included configuration file can carry the error message.** It could, but `git init` reads the configuration before `HEAD`, and so failed with a live daemon.
  An `includeIf "onbranch:"` that never holds makes git resolve `HEAD` first, and quote the bad header before it calls the index corrupt.
- **A blocked reader reads to the end.** libgit2 takes the size of `HEAD` before `open`, and failed on a shorter file; a longer name would have been cut. The placeholder now has the final size.
- **The link `.weir/.git` to the enclosing repository protects `.weir`.** It stopped `git clean`, but `git stash --all` copied the store and the token. It now leads to an empty repository.
- **A `gitdir:` file serves for a mounted tree.** Go left out its stamp, and `cargo fix` found no repository. A symlink with `core.worktree = ../..` fixed those and broke `cargo package`,
  since gitoxide resolves `..` lexically. The path now goes through a link that has the same depth either way.
- **A copy restored over a running leaf was damaged by the scan that follows an update.** With `.git`, 10 of 160 such restores ended with the daemon's journal over the restored one, and none without.
  Leaving that scan out made it more frequent. The daemon's exit had only ever won a race, between two one-second timers that the same command started, and the lease's signal restarted one.
  The journal now refuses to write if its file was changed from outside: 0 of 160.
- **Reading the tree's state after a command is free.** It queued behind the background scan: 1.5 ms at p50 and 11 ms at p99 of each handoff in the measured runs. Each command now leaves a copy.
- **A random test that checks `main` after landings can fail.** With following turned off, its first seed passed. It now also checks `weir status`, and fails.

## What it holds

- **`main` is the fork point, not the tip.** A merge base with the tip needs every landing in between, at 500 a minute, which a scoped leaf lacks. The tip would also invalidate `.git` at each pull.
- **A fork point is a commit without its real parents,** with the manifest's id in a header, which `--amend` keeps. Its exported id depends on all history. It gets the nearest tag and the
  nearest base of a private ref as parents: as unrelated roots, two fork points could not be merged or rebased. An imported commit keeps its id, through `shallow`.
- **A pending merge is staged, with `MERGE_HEAD`.** Otherwise `git clean` or `git reset --hard` removes the other side's changes, and weir commits that as the merge.
- **Hard links, not alternates.** With alternates, pruning needs the refs of every tree, including copies that the leaf has not seen, and a container that mounts one tree has no objects.
  The price is a copy of the large pack across file systems and for each mounted tree.
- **Private commits are not converted one by one.** They are checkpoints, and may hold what must not be replicated for good.

## What remains

A receiver that runs `git status` takes 1,280 ms at p50, against about 600 for the same steps on an idle machine. There the update is as long as `git status` itself, and in a profile no
function of the encoding had over 3.2%; the rest appears to be its 60,000 `lstat` calls. Reusing the old index's stat data would avoid most, but after a checkout away and back it makes
`git diff-index` report unchanged files. Comparing it with the stat cache's fingerprints would be exact. That is not built.

`grep -r` and `tar` open with `O_NONBLOCK`, and get `EAGAIN` from a lease. Only fanotify's permission events would block them too, and those need `CAP_SYS_ADMIN`.
So only the first update [waits for a reader](../bugs/git-directory/tar-stores-damaged-git.md).
