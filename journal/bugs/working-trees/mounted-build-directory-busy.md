# `rm -rf /build/project/build` failed with `EBUSY` in a mounted tree

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A build directory could not be removed by a path that has its name twice.

**Cause.** The server read the caller's path from its memory to decide whether to unmount, and matched the first component with that name.

**Fix and cost.** [Build directories are no longer bind mounts](mounted-build-directory-loses-writes.md). A lookup does not tell which component it is for, so no parser of the path could be right.

**Test.** `a_build_directory_is_removed_below_a_directory_of_its_name`, in crates/weir-worktree/src/tests/mounted/build_directories.rs. It failed without the fix.
