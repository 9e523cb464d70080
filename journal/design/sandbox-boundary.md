# Two views of a sandbox's tree, and threads that the kernel confines

## Problem

A daemon that is root works on files that a sandbox writes. In 0.5.0 a sandbox on a shared leaf needed the leaf's `.weir`, at the same path and with the same user id. It could read the token and stop the daemon.
With only the socket bound, it lost the daemon at a restart. Dozens of places open a path below a tree, some inside gitoxide, and git's files name further paths:
`gitdir`, `commondir`, alternates, includes and ref names.

## Options

| Option | Verdict |
|---|---|
| `openat2` with `RESOLVE_BENEATH` at each place | Every later change must remember it, and gitoxide opens by path |
| Move the state by a function from a root to its state directory | Many places, and the daemon would still share one mount with the sandbox, so it could not refuse symlinks |
| Take the sandbox's user id on the thread | Nothing if the owner is the daemon's user, and it would not separate two trees of one owner |
| `chroot` for each thread | The store, name resolution and `/proc` would all have to be inside |
| A process for each tree | The only one that also bounds memory and crashes. Each would need the store and the caches through a socket |
| **Two views, `nosymfollow` and Landlock** | Chosen |

## Decision

**The daemon's view is an ordinary mounted tree inside the leaf.** No code that opens `.weir/…` changed. The sandbox's view is a second mount of the same FUSE file system, with another, read-only `.weir`.
That directory holds the socket, so the bind mount survives a restart of the daemon.

**`nosymfollow` on the daemon's view** covers the calls that Landlock does not, such as `chmod` and `utimes`, and links into the tree's own state. For that, `.git` is a mount point and not a symlink,
and its `info` is not moved into the guard repository.

**Landlock** covers paths that are written as text. It applies to a thread for good, and the daemon has a thread for each connection. Threads that such a thread starts inherit it.

**A `Leaf` value for each tree** holds its token's handle and its own caches of trees, and is reachable only with proof that the thread is confined. The leaf's own loops over its trees cannot reach a sandbox's tree by mistake, since it is in none of their lists.

| Detail | Why |
|---|---|
| The store opens its segments through an unconfined thread | It opens them for writing, and keeps them for the writer. A Landlock rule for that would let a path in `.git` reach the store |
| The tree's record is beside its directory, not in it | The confined threads may write that directory |
| `--owner` sets the thread's file-system ids, and keeps its capabilities | git needs to own what the daemon creates in `.git`. An id-mapped mount would do without, but needs Linux 6.12 for FUSE, and fails on an overlay |
| The server refuses to move or delete `.weir` | The kernel protects a mount point only in the namespaces that have the mount. From any other, `rmdir` detaches the daemon's state and leaves it a directory that the sandbox controls |
| A new server's mount goes on top of the dead one | A mount on top propagates to the sandboxes. Unmounting first would leave them the dead one for good |
| A bind mount is made private before it is attached | Otherwise the sandbox's `.weir` propagates into the daemon's view, and a sandbox's copy follows the wrong peer group |
| Deletion first moves each directory to the top | `remove_dir_all` recurses, and a sandbox chooses the depth |

## Reading a sandbox's `.git`

Landlock limits which files the daemon reads, and not what they do to it. We had reasoned that a `.git` could stop the daemon, and so its 12 other agents. Ten tests then ran against the old code, with 4 GiB for the daemon:

| In `.git` | The old daemon |
|---|---|
| A sparse `packed-refs` of 3 GB | Ended |
| A sparse index whose tree names each subtree ten times, 12 levels deep | Ended |
| A version 4 index of 2 MB, whose paths each extend the previous one | Ended |
| A version 4 index with 200,000 nested cached trees, which gitoxide parses recursively | Ended |
| A FIFO as a ref, or as a shared index; a tree that contains itself; a configuration that includes itself 20 times | Did not answer in 60 s |
| A FIFO as a loose object; an object that claims 3 GB | Gave an error. We had expected worse |

The SIGBUS of a truncated pack needs a race, and was not reproduced.

| Option | Verdict |
|---|---|
| A limit for each file | Not enough: half of those inputs are small, and a thousand hard links multiply any file |
| A handler for SIGBUS that maps zeros | Covers only truncation, and gitoxide would parse memory that changes |
| A child process with limits for the rare paths | The rare paths are not the only ones: every update reads the record, the refs and the index. With those in a child, the handoff would pay for it |
| A limit in the allocator | An allocator cannot unwind, so it could only end the process or park the thread with its locks |
| **One reader, which maps nothing, and a budget for each tree** | Chosen |

`input.rs` opens without blocking, accepts only regular files, and charges each allocation that a file determines to the tree's budget of 1 GiB. Text and objects are charged four times, for their parsed form.
A command's charges are refunded when it ends, apart from the steps of a delta chain and the objects of a walk of the history, which keeps only ids.
Those were first charged too, to bound the time. But with 300 stashes in a directory of 8,000 files, a `git gc` then made every later commit of that tree fail. All of a tree's commands and its maintenance share the budget, so 32 connections gain nothing.
An idle tree has one counter. Trees without their own token have no budget, since their users can stop the daemon anyway. `clippy.toml` forbids the other ways to read in that crate.

gitoxide opens and maps by path, so three of its readers were replaced: the object database, the loose refs, and the index of version 4 or in two files. That is about 450 lines.
Its parsers of objects, entries, `packed-refs` and the configuration stay. Where a parser's output can exceed its input, its caller charges the output.

The cost for the handoff was not isolated. On two cores of a busy machine, a commit and a checkout took 53 to 112 ms at p50 in three runs before, and 61 and 122 ms in two runs after, with other changes.

## What remains

- The rule holds only where a new parser follows it. A process for each tree would not need that.
- Streaming and the length of a walk are not charged, since a real pack can be large. A huge sparse pack costs time, and delays a reclone.
- The files of the tree itself are not counted: ten million of them take the daemon's memory.
- A client that does not read its output keeps its command running, which delays `reclone_after` until it exits.
