# git's untracked cache

## Problem

Without the cache, `git status` lists every directory. In a mounted tree of 60,000 files that is 5,000 listings through FUSE: 400 to 540 ms of a shared handoff of 520 to 670, where the target is 250.

With it, git can be wrong. If it runs without the [hook](fsmonitor.md), it validates a cached listing by the directory's size, inode and times, in whole seconds. A file that is created in the second of a `git status` is then
omitted for good, once a later command has rewritten the index. Agent harnesses pass `-c core.fsmonitor=false`, and an independent tester (a model) showed that omission.

## Options

The first `git status` after a checkout, in ms, on two cores:

| Design | Plain | Mounted | Verdict |
|---|---|---|---|
| The cache in both kinds: commit "Write the FSMN and UNTR extensions of git's index" | 49 to 94 | 29 to 41 | Omits a new file without the hook |
| Only in mounted trees, whose directories report the microseconds of their ctime as their size: commit "Give git an untracked cache only where it is exact without the hook" | 179 | 43 to 49 | Still omits one in a directory that is mounted into the tree |
| None: commit "Give git no untracked cache" | 139 to 217 | 88 to 479 after 10 files, 636 to 832 after 4,800 | Right, and most of a handoff |
| **Those sizes, and the tree's server decides for each process** | 137 to 209 | 24 to 36 after either | Chosen |

The last two rows are three alternated runs of `working-loop git-directory` on an idle machine, with `5d4782e7` and `6df65f90`.

These were rejected from git's `dir.c`, `read-cache.c` and `fsmonitor.c`, without a prototype. Each was meant for plain trees:

| Idea | Why it fails |
|---|---|
| Stat data that never matches | weir writes that. But git replaces it in every directory that it lists, and `git status` writes that back |
| `core.untrackedCache=keep` | git still updates a cache that exists. Without the hook it always rewrites the index, to drop FSMN |
| An extension that only the hook makes usable | git has parsed the whole index before it runs the hook. Afterwards it reads only the ignore rules, and whatever the hook changes there, the next git sees too |
| A `post-index-change` hook that removes git's listings | Harnesses and husky set `core.hooksPath` |
| The daemon removes them, or touches each changed directory a second later | It is wrong while the daemon is dead, paused or late |
| An extension that git can read, but cannot write back readably | Its reader and writer agree on every field |
| Directory times in the future, which git takes as racy | Each change of a directory resets them |

So a plain tree has no cache. git's development branch can compare nanoseconds, which would make the cache exact on a file system with fine-grained times.

## The switch

`.git/weir/fsmonitor.config` sets `core.untrackedCache=false`, and then includes a file of the tree's server. That is uncached, and says `on` if the reader's current directory is the root, its mount table has no foreign directory below it, and the index is [not from dulwich](fsmonitor.md#wrong-guesses).
git reads its configuration before the index, and discards the cache if it is off. So a copy, another work tree, an older server and a reader that `/proc` does not show all get none. A masked file changes no listing, and is allowed.
git opens the file four times in a command, which took 1.4 ms each with 109 mounts on a busy machine. So the server keeps its verdict until `poll` reports a change of that table, for a second at most.

| Choice | Reason |
|---|---|
| The name `.gIt` | A commit that could hold the name could inject git settings into a copy of the tree. git and weir both refuse this one. Tools probe for case folding with `.GIT` |
| A directory with a file | In a copy on a file system that folds case, `.gIt` is `.git`, and git fails on an include that is a directory |
| A path relative to `.git` | `/proc/self/cwd` would let any directory supply settings to `git --git-dir` |
| `true`, not `keep` | With `keep`, git warns in each command at another path. The price is one rewrite of the index after each checkout, if git lists any directory, as beside build outputs. The server could say `keep` where the paths agree, but git would then not save its listings after a change of the ignore rules |

## The header

git discards a cache whose header names another path of the work tree, or other global excludes. That status took 850 ms, and a new sandbox's first one is part of a handoff. The daemon cannot know where a sandbox will mount its tree.
So it writes the path that the tree's hook last reported, or else that of the previous index, or else the path at which the last new tree's git ran, if that was not the host's. A wrong guess costs that time once.

## A wrong guess

If an attribute such as `text=auto` could convert a `.gitignore`, git's cache has another id for it than the blob's, so I expected such repositories to list every directory after each checkout.
I built a table that learned those ids from git's index. Its test passed without it: weir's `info/attributes` turns every conversion off. The table was deleted.

## What remains

A trace of a mounted `git status` of 59 ms on a busy machine gave 16 ms for git's start and configuration, 13 for reading the index, 6 for the hook, 13 for git's two passes over the entries, and 3 for the cache.
Only the hook and the served file are weir's, and the file has since become cheaper. Neither `core.preloadIndex=false` nor `index.threads=1` changed the total beyond its noise.

A later profile, of about 30 ms of CPU on two cores, tried what a configuration can change:

| Option | Measured | Verdict |
|---|---|---|
| **The served file's usual content in the page cache.** The other content bypasses it | 4 requests to the server in a `git status` instead of 10. The median of 80 was 32.3 ms instead of 35.1, and the minimum 23.5 instead of 22.8 | Chosen |
| `core.preloadIndex=false` | Saves 2 to 3 ms of CPU, for 20 threads that find nothing. Without the hook a status takes 316 ms instead of 250, and on four cores 340 instead of 172 | No: harnesses turn the hook off |
| `index.threads` of 2 or 3 | 2 to 4 ms more CPU, and no faster | No |
| Starting the hook without `sh` | 1 ms of CPU | No: a hook that cannot run would print an error in each command |
| Huge pages for git's heap, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 24.3 and 22.9 ms instead of 30.8 and 29.3 | Only the sandbox's environment can set it |

So what remains is git's own work on 60,000 entries, much of it page faults: 3,800 in a status.

A plain one spends 130 of 200 ms in listing directories, on the same machine, so its target of 110 ms cannot be met without the cache.
