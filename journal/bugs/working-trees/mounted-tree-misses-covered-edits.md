# A mounted tree missed the edits under a mount

**Found by** an independent tester (a model).

**How it showed.** After `mount --bind volume tree/src`, `status` and `commit` in a mounted tree listed no edit in `src`, and a checkout changed the files behind the mount.

**Cause.** A scan of a mounted tree examines only the paths that its server reports, and a write to another mount never reaches that server.

**Fix.** Every mount point below the root, from the mount table, is dirty for as long as it exists. So a scan reads it as in a plain tree, masks included.
An update that would change a path at, above or below one fails: the server can write only the hidden files. A mount that only the caller has was refused already.

**Rejected.** Refusing every command while a mount covers a tracked path is no shorter, and would stop a sandbox that masks one secret.

**Cost.** One `poll` for each scan. The table is read again after any mount, and for each scan while the tree has one, since a rename moves a mount point without an event.

**Tests.** crates/weir-worktree/src/tests/mounted/foreign_mounts.rs.
