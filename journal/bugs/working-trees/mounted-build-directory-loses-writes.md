# Files written in a mounted tree's build directory vanished after a checkout

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A shell was in `build/`, and a checkout wrote a tracked file there. The shell did not see the file. What it then wrote and fsynced
never appeared in `build/`, and was deleted within seconds.

**Cause.** An ignored build directory was a bind mount of a backing directory, for speed. An update that wrote into it detached the mount lazily and
imported its files once. A process inside stayed in the backing directory, which the server then deleted.

**Fix.** Build directories are ordinary directories of the FUSE mount. That also ends three other bugs of the same design: [hidden deletions](mounted-build-directory-hides-deletions.md),
[detached processes](mounted-build-directory-detaches-processes.md) and [`EBUSY`](mounted-build-directory-busy.md), as well as `EXDEV` for renames and links, and the race
after a burst of lookups. A stored tree's build directories are imported with hard links when it is next mounted. Their names are synced before the log records
the import; the old import did not, so a power loss could have left empty files.

**Rejected.** Writing tracked files into the backing directory keeps this one case, and gives up atomic updates there. No design with a mount point lets a process
stay inside while another renames the directory, since the kernel refuses that rename, and unmounting strands the process.

**Cost.** Writes in build directories go through FUSE. The earlier measurement of 10,000 files of 16 KiB gave 569 to 784 ms in a bind mount and 3,883 to 6,019 ms
through FUSE. Build directories now have the mount's other limits too, such as no extended attributes. The format is unchanged.

**Tests.** `a_process_in_a_build_directory_sees_a_checkout_and_keeps_its_writes`, in crates/weir-worktree/src/tests/mounted/build_directories.rs, failed without the fix.
`a_stored_native_directory_opens_with_its_files_and_links` covers the import. The older tests of that file lost only their assertions that a directory is a bind mount.
