# One damaged byte in a mounted tree's log lost the names of all its edits

**Found by** the authors (models), whose journal recorded it as a price of the design.

**How it showed.** Edits are stored by number, and only `.weir/mount/nodes` has their names. After damage before its fsynced length, the tree could not be mounted.

**Cause.** The log was the only copy of data that cannot be recomputed.

**Fix.** Each frame is also written to `nodes.copy`. At a mount, a frame that fails its checksum in one file is taken from the other, and both are repaired. The checksums
are chained, so a frame fits only after its own predecessor. The copy is deleted before the log is rewritten, and after a failed write, so an old state never passes for the present one.

**Rejected.** Fsyncing the copy would double the cost of every checkout and fsync. Without it, only damage together with a power loss can still lose the latest frames.

**A test's fault changed.** The simulated power loss cut `nodes` to its fsynced length. With the copy left whole, it lost nothing, and its test failed for that reason. It now cuts both files.

**Cost.** One more `pwrite` for each transaction, and twice the log's space. It was not measured. A stored tree gets its copy at the next mount.

**Test.** `damage_to_either_file_loses_nothing_and_is_repaired`, in crates/weir-worktree/src/mount/server/log.rs. It failed without the fix.
