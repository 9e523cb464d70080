# After a server's kill, a read-only bind inside the tree stayed dead

**Found by** a tester (a model), in [the copying of submounts](../../design/replacing-a-dead-mount.md).

**How it showed.** The host had run `mount --bind -o ro tree/docs tree/docs`. After a kill of the tree's server, `docs` gave `ENOTCONN` for good, and `status` and `commit` failed.

**Cause.** The new server copied every submount, also one of the dead mount's own file system.

**Fix.** It binds the same path of the new mount, read-only if the old one was, and treats the mounts below that bind likewise.

Its other flags, and mounts below `.git`, [were fixed later](replaced-server-drops-mounts-in-git.md).

**Test.** `read_only_binds_of_a_tree_s_own_files_are_kept_when_its_server_is_replaced` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
