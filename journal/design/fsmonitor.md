# git's fsmonitor hook

## Problem

A handoff ends with the receiver's `git status`. On 60,000 files and two cores, 0.5.0's took 230 to 560 ms in a plain tree and 0.8 to 2.7 s in a mounted one, since git runs `lstat` on
every file and lists every directory. The daemon already knows what has changed. But git believes what it is told, so any gap in that knowledge is a missed edit (I14).

## What the prototype showed

A C prototype with a stub server, on two cores of a busy machine:

| Question | Result | Choice |
|---|---|---|
| Which extensions? | `git status` took 40 ms with all. Without TREE 62, FSMN 150, UNTR 210, IEOT 45 | All |
| The hook, or git's IPC socket? | git 2.47 has no socket on Linux. 2.56 starts its own daemon if it is dead, and hung for 4 s on a paused one | The hook |
| Reply `/` when unsure? | git saves its untracked cache unchecked beside the new token: 10 to 13 wrong answers in 229 | Never |
| Keep an edited file's stat data? | An edit of the same size in the checkout's second is missed after the next checkout | Zero it |
| A null checksum? | A concurrent `git status` puts the old index back | A real one |
| An absolute hook? | A `git worktree` misses all edits | Relative, and it sends its directory's inode |
| No `.gitignore` id in UNTR? | Ignored files appear | Write it |

## The rule

The prototype's watcher was exact, and weir's is not: it does not watch ignored directories, and git may ignore fewer of them, through `.weirignore`, another user's global excludes or `git add --force`.

| Option | Verdict |
|---|---|
| Watch ignored directories too | Every build would flood the queue |
| Always report them | Each report invalidates the parent's listing, so every `git status` beside a `target/` would rewrite the index, for 55 ms |
| Report those that git does not ignore | The daemon would have to predict git's rules, for a configuration that it cannot see |
| **The hook reads git's index, and reports what git has cached there** | Chosen. It needs no ignore rule at all |

So the daemon sends two lists: the paths that have changed since the token, and those that it does not observe, which are all untracked names, edited files and mount points. A path that leaves the second
list joins the first. The hook names each entry and each cached directory at or below them. git caches nothing in a directory that it ignores, so that costs nothing. Each token is issued once, so the hook can tell that the file is the index that git has loaded.
It names entries one by one, since git before 2.31 does not know `DIR/`.

## Wrong guesses

- **"If the daemon is dead, the hook should fail."** git then checks its untracked cache by the directories' times, in whole seconds. A file created in the second of a `git status` is missed once a later `git add` has rewritten the index.
  That is git's own fault, but weir turned the cache on. So the hook names everything instead, which costs about 75 ms more. For the same reason a linked worktree, where the hook is absent, gets none of the settings.
- **"A user who turns the hook off accepts that fault."** Agent harnesses pass `-c core.fsmonitor=false` to every command, and the hook cannot read a split index or one of version 4.
  An independent tester (a model) showed a new file that was then omitted for good. So only a mounted tree has [that cache](untracked-cache.md).
- **"0.5 s is long enough."** On an overloaded machine each late reply cost a mounted tree seconds, so the hook [now waits longer](../bugs/git-directory/late-hook-reply-adds-to-overload.md) there.
- **"The hook works wherever git does."** git 2.56 takes FUSE for a network file system, and refuses any monitor with a warning. `fsmonitor.allowRemote` ends that.
- **"A mount in the caller's view must fail the hook."** Sandboxes mask files all the time. The mount points count as unobserved instead, and a hash of them is in the token, so that git outside does not trust what git inside has cached.
- **"A library that rewrites the index drops what it does not know."** libgit2 does, but dulwich 1.2 copies FSMN and UNTR beside the changed entries, and `git status` then omitted a file that it had removed from the index.
  It drops TREE, which git keeps, so the hook names everything for an index without that, and weir always writes one. Counting the index's replacements would cover any library, and needs a watch for each tree.

## The program

| Option | Verdict |
|---|---|
| `weir` itself, from the `PATH` | A sandbox may lack it, or have another release |
| A hard link to it | A sandbox could overwrite the host's binary. A copy takes tens of MB a tree |
| A shell script | It can neither connect to a socket nor time out on a FIFO |
| `no_std` Rust or C without a library | Needs system calls for each architecture |
| **Rust with `std`, linked statically by a build script, and embedded** | Chosen: 1.2 MB a tree, and one `cargo install` |

It is in `.git`, since a commit can put any file into another worktree's `.weir`. Its socket is in `.weir`, since a socket breaks tools that copy `.git`.

## The racy rewrite

git rewrites an index whose mtime is in the same second as an entry's, for about 55 ms, mostly SHA-1 with collision detection.

| Option | Verdict |
|---|---|
| Zero stat data for new entries | `git diff-index` reports false changes once the daemon dies |
| Files dated back | `make` can miss a rebuild |
| `index.skipHash` | Two gits can then overwrite each other's index, and older libgit2 refuses it |
| **Date the index ahead if every ctime is of an earlier second** | Chosen. Any edit then changes a ctime. A mounted checkout gives its files such a ctime; a plain one cannot, and keeps the rewrite |

That needs `core.trustCtime`, so the user's `false` turns it off. It also needs a new inode for a file that `weir restore` replaces within the same second, which I found by reading the server's reuse of nodes.

## git before 2.43

A sandbox test failed in 4 of 49 runs, because `git diff HEAD` showed every file as deleted. Its git was 2.39.5, which reads uninitialized stat data for the entries that a hook has not named
(git's commit 6a044a2048 fixes that). Without weir, a hook that names nothing gave 10 wrong diffs in 150, and none for `git status`, `git diff` or `git diff --cached`. git 2.47 and 2.56 gave none in 100.

The hook now runs `git version`, and names every path to an older git. It skips that process for `git status` and `git ls-files`. In a tree of weir, git 2.39.5 gave 11 wrong diffs in 200 before that, and none after. The cost to other commands has not been measured.
