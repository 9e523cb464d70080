# A failed `rmdir` of a mounted build directory detached the processes inside

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A process in `build/` lost `..` and `getcwd` after another process renamed the directory, or failed to remove it.

**Cause.** The server unmounted the directory during the lookup of any such call, before it knew the result.

**Fix and cost.** [Build directories are no longer bind mounts](mounted-build-directory-loses-writes.md). Checking for emptiness first would have covered only `rmdir`.

**Test.** `a_process_in_a_build_directory_keeps_its_parent`, in crates/weir-worktree/src/tests/mounted/build_directories.rs. It failed without the fix.
