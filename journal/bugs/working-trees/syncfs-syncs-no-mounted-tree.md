# `syncfs` succeeds on a mounted tree, and syncs nothing

**Found by** a tester (a model).

**How it showed.** An edit was lost in a power loss after `sync --file-system FILE` had succeeded.

**Cause.** The kernel sends `FUSE_SYNCFS` only to `fuseblk` and virtiofs servers, and to those that have negotiated `FUSE_HAS_SYNCFS`. Linux 7.3 does not offer that flag: `add_capabilities` refused it to a server that ran as root.

**Fix.** **Open on such kernels.** The server asks for the flag and answers the request, which no kernel here could exercise. It also bounds the loss: every 5 s it starts the writeback of the files that were written, and fsyncs their directory and its log. The file system's own journal commits the new extents later, after 5 s on ext4 by default.

| Option, on paper | Why not |
|---|---|
| Mount as `fuseblk` | It needs a block device for each tree, and the initial user namespace |
| Keep a page dirty, and take its writeback for the request | `syncfs` [does not wait for a FUSE writeback](../../design/mounted-trees.md#invalidation) |
| fsync each edit every 5 s | The server would consume a disk's error, and the writer's own `fsync` would then succeed |

**Cost.** A tree that is being changed makes two fsyncs every 5 s, and files that live that long reach the disk.

**Test.** `syncfs_makes_every_edit_durable` in `crates/weir-worktree/src/tests/mounted/recovery.rs` is expected to fail. `an_unsynced_edit_becomes_durable_without_a_command` there checks the bound, for the log.
