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

## What remains

A sandbox can still make gitoxide block on a FIFO, or map a file and truncate it. That costs its own commands or a restart of the daemon, and no data. A process for each tree's `.git` would end it.

## Reads that never end

A FIFO in `.git` blocks the thread that opens it, and no mount option forbids one. `O_NONBLOCK` at weir's own calls would not cover gix's, so the rule is instead that nothing of the leaf waits
for such a thread: removal and `daemon stop` do not, and closing a tree reads nothing of its `.git`. A `reclone`, and the reopening of a failed store, still do.
Only a process for each tree's `.git` would end that, and also the crash that a truncated pack causes in gix's mapping.
