# A write after `touch` was older than the touched file

**Found by** a tester (a model).

**How it showed.** In a mounted tree that happened in 75 of 200 rounds.

**Cause.** The server read the precise clock, and the kernel stamps a write with its coarse one.

**Fix.** An edit is touched with `UTIME_NOW`. Every other time is that which the kernel gives an empty file in memory. `CLOCK_REALTIME_COARSE` would not do: since Linux 6.13 a write can get a later time than that clock shows.

**Cost.** Two system calls for each change of a directory entry.

**Test.** `later_write_has_no_earlier_mtime_than_a_touched_file_or_a_changed_directory` in `crates/weir-worktree/src/tests/mounted/attributes.rs`.
