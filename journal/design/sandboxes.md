# Sandboxes without sockets, and read-only leaves

A sandbox without network access may deny `connect` for Unix sockets too. Commands worked there only while no daemon ran, and a daemon is the default.
On a read-only leaf without a daemon even `status` failed, at the lock file.

## Reaching the daemon

| Option | Result |
|---|---|
| Read the store beside the daemon | Rejected on paper. It gives only queries, and a recovery races with the daemon's checkpoints |
| The client creates FIFOs | Rejected on paper. It needs a writable leaf, which the sandbox of an added tree rarely has |
| The daemon keeps a pair of FIFOs ready | Built first. `grep -R` in the working tree opened one and never returned |
| **The daemon creates a pair on request, and unlinks it once it is open** | Chosen. The request is a lock and a read, which work on a read-only mount |

The read signals the daemon through dnotify, since inotify would cost each daemon one of a user's 128 instances. The daemon relays the FIFOs to a socket pair, so its protocol and access checks
are written once. The relay does not use `io::copy`, whose `splice` can hold a pipe's lock while it waits for the socket.

This lets a sandbox without a network push through the daemon, [if it may write the leaf](../bugs/working-trees/sandbox-pushes-through-read-only-leaf.md).

## Read-only leaves

Opening a store recovers it, which writes. A second, read-only recovery would have to agree with the first on every torn log. So the same recovery runs on a `Disk` that keeps its writes in memory, and
the tree's journal is copied to a memory file. Only queries run, since a write would be acknowledged and lost. A tree with an unfinished update is refused.
