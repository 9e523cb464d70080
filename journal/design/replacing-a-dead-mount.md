# Replacing the mount of a killed server

## Problem

A server's state is in the `.weir` that its mount covers. So the dead mount was detached first, and the path [showed an empty, writable directory](../bugs/working-trees/write-during-a-remount-blocks-the-tree.md) until the next one.

## Reaching the covered directory

Only the last option was built.

| Option | Verdict |
|---|---|
| The `.weir` bind mount inside the dead mount | A lookup there needs the root's attributes, which any change of the root has invalidated |
| `open_by_handle_at` | It needs `CAP_DAC_READ_SEARCH` and a file system with handles, which an overlay lacks by default |
| A detached clone of the parent's mount | It can be the source of a bind mount only since Linux 6.15, and fails beside locked mounts |
| **A thread with a private mount namespace, in which the dead mount is detached** | Chosen. The thread assembles the new mounts as before, and hands a detached clone of them over |

The namespace costs a copy of the mount table, once for the process that starts the server and once for the server. Its descriptors have no path afterwards, so the server follows the root's parent instead.
A process in a chroot cannot make its namespace private, and falls back to detaching first.

## On top or beneath

| Option | Verdict |
|---|---|
| Mount on top, as for a sandbox's view | A current directory keeps its path. But the dead mounts pile up, and the sandboxes' mounts below a leaf's first tree could never be detached |
| **`MOVE_MOUNT_BENEATH`, and then detach the dead mount** | Chosen. Linux has it since 6.5, which mounted trees need anyway |

## A current directory in the detached mount

| Option | Verdict |
|---|---|
| Enter `$PWD` | A program that sets a child's directory often leaves its own `PWD`, so `checkout --force` could run in another tree |
| Name the dead mount's device in the new one | Device numbers are reused at once |
| **Name its unique mount id, in the new mount's source** | Chosen. The last eight ids are carried along. `df` shows a source such as `weir:2147483700` |

## The mounts below it

Detaching a mount detaches those below it. No option was timed.

| Mount | Option | Verdict |
|---|---|---|
| Any | Keep the FUSE connection open across the kill | No mount would change. But another process must hold every connection, and the next server must answer the lost requests |
| Another file system, or a mask | **Copy it into the new mount** | Chosen. The only way to it is a lookup in the dead mount, which succeeds while the kernel has the path cached. Creating files did not spoil that in a trial; a `chmod` of a directory did |
| | **A mount without a server, if that lookup fails** | Chosen. `ENOTCONN` is better than writes to the covered directory, or a mask that is gone |
| A nested tree | Copy it | Its server keeps its state in the dead mount |
| | **A dead mount, and then a new server** | Chosen. The old server exits without unmounting, since the outer one finds the tree in the mount table |
| The daemon's view of a sandbox | Copy it | It would depend on the cache |
| | **Bind it from the sandbox's view** | Chosen. A new request gives the server its root again |

## A sandbox's view below it

A running sandbox's mounts are slaves of the view's. They must survive the detach, and receive the next view. No option was timed.

| Option | Verdict |
|---|---|
| A private copy | Built first. The sandbox lost `.weir` and `.git` for good |
| A copy in the same peer groups, and binding the metadata again afterwards | Not built. The sandbox would run without its masks meanwhile |
| That copy, and making the original private | Not built alone. A namespace with the whole outer tree would keep the view's submounts, and so the dead mount |
| **Also invalidating the view's directory entry, by a `mkdir` in the dead mount** | Chosen. The kernel then detaches the view in every namespace, without propagation. In a trial of three kills, a slave namespace ended with one live mount |

## What went wrong

The check for a server of another namespace first ran inside the private one, where it always held. Each command then waited 10 s before it started a server.
