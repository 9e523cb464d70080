# A sandbox's tree was mounted over files

**Found by** a tester (a model).

**How it showed.** After a reboot, `daemon start` hid the files that had been written to the directory meanwhile.

**Cause.** Only the server checked its mount point, which for a sandbox is inside the leaf.

**Fix.** The daemon makes the same check, logs the files, and mounts the tree once they are gone.

**Test.** `a_sandbox_is_not_mounted_over_files_in_its_directory` in `crates/weir/tests/e2e/identities.rs`.
