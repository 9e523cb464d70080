# A rename over a file blocked the whole mounted tree

**Found by** a tester (a model).

**How it showed.** While `mv` replaced a file with one of 600 MB, an `open` of any other file waited 180 to 430 ms.

**Cause.** The server submitted the new file's writeback under the lock that every request needs. Reads, writes and truncations of edits held it too.

**Fix.** All of these run without that lock.

**Test.** `external_tools_show_that_a_slow_rename_delays_no_other_file` in `crates/weir/tests/e2e/working_tree/mount_faults.rs`.
