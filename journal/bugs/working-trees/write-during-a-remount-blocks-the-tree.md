# A write during a remount blocks the tree

**Found by** the history checker, within 90 s of its first run that killed mount servers under an agent.

**How it showed.** An agent creates files by absolute path just after its tree's server was killed. Every later command fails with "mounting the tree would hide files", until someone moves them away.
`reclone_after` fails meanwhile too. Nothing is lost. A process that is inside the tree gets `ENOTCONN` instead, and a sandbox's tree is not affected, since its dead mount stays beneath the new one.

**Cause.** The new server's state is in the `.weir` beneath the dead mount, so that is detached first. Until the new mount appears, the path leads to the bare mount point, which looks empty and takes writes.

| Option, all on paper | Why not |
|---|---|
| Adopt the files as edits | `echo line >> file` has made a file with only that line, which would replace the real one |
| Move them aside and mount | It hides writes that succeeded |
| Make the mount point immutable meanwhile | A crash leaves a directory that `rm -rf` cannot delete. It needs `CAP_LINUX_IMMUTABLE`, and readers still see an empty tree |
| Put a read-only mount beneath the dead one | It must stay as long as the new server, whose descriptors are on it, so every unmount has to know of it. Readers still see an empty tree |
| Reach the covered directory with `open_by_handle_at`, and mount on top | The right one: callers get `ENOTCONN` until the tree is back. The handle must be stored where the dead mount does not hide it, and the client, the server's log and its staging mount must all use that descriptor |

**Fix.** None of these. [The new mount goes beneath the dead one](../../design/replacing-a-dead-mount.md), which is detached afterwards.
The checker's agents had been given a descriptor of their tree to avoid the bug, and use its path again.

**Test.** `no_write_reaches_the_mount_point_while_a_killed_server_is_replaced` and the next one in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
