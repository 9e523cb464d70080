# A mounted tree hid the deletion of tracked files in a build directory

**Found by** an independent tester (a model), on the real programs.

**How it showed.** After `rm -rf dist; mkdir dist`, `checkout --force` restored nothing, and a commit kept the deleted files.

**Cause.** The new directory was a bind mount without any of its tracked files, which is how a sandbox hides a directory. The scan took it for such a mask.

**Fix and cost.** [Build directories are no longer bind mounts](mounted-build-directory-loses-writes.md). An exception in the search for masks would have fixed this case alone.

**Test.** `a_build_directory_is_no_mount_point`, in crates/weir-worktree/src/tests/mounted/build_directories.rs. It failed without the fix.
