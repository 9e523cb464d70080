# A commit in a mounted tree could miss stores made through a mapping

**Found by** the authors (models), whose journal called the remedy a heuristic.

**How it showed.** It did not, on the real programs: 314 commits, each right after stores to up to 2 GB of mappings, on a machine with a load of about 35, missed none.
Reading the code gave one certain way to miss them, which a unit test shows.

**Cause.** The server waited at most 1 s for the kernel's writeback requests, and then listed the files as if all had arrived.

**Fix.** After 1 s it stops asking for newly dirtied pages, and waits for those that are queued. After 20 s the command fails, instead of going on.

**Rejected.** Finding the mapped files in `/proc/*/maps`, and fsyncing each, misses other PID namespaces. Waiting without a limit would let one busy writer block every command.

**Cost.** A command can wait up to 20 s behind a slow disk, where it went on after 1 s. Four commits beside 2 GB of dirty mappings took 21.4 s before and 19.1 s after, in one run each of a debug build.

**Test.** `a_slow_writeback_is_awaited`, in crates/weir-worktree/src/mount/server/writeback.rs. It failed without the fix.
