# A store through a mapping was lost while the daemon was paused

**Found by** the history checker, in one run of the tests. A daemon was paused for 30 s, and an agent stored a byte through a mapping of a stored file that the kernel had cached.
The file then showed the new byte, also after forced checkouts, while `git status` and `commit` saw no change.

**Cause.** The first write copies the stored file, whose content comes from the daemon. That request timed out after 30 s, so the writeback failed with `EIO`. The kernel reports that only to `msync` and `fsync`, and keeps the page as clean.

| Option | |
|---|---|
| Copy at each `open` for reading and writing | The caller would get the error. But such an `open` would copy a file that is never written, and it was too large a change before the release |
| Wait without a limit | A tree whose daemon never returns could then not be unmounted |
| **Wait 10 minutes, and drop the file's pages after any failed writeback** | Chosen. A store survives a pause, and the file never shows bytes that a commit lacks |

**What stays.** After those 10 minutes, or on a full disk, a store without `msync` is lost, as it is on a network file system. A test covers the wait; none covers the dropping of the pages.

**Why the pause was that long.** `munmap` waits for the writeback with the address space locked, which evidently stopped the checker's own thread that resumes the daemon. With the longer wait, one run of the tests stalled for ten minutes.
The checker now calls `msync` before it unmaps, which waits without that lock. Any process that unmaps a first store still stops as a whole until the daemon answers.

**Replaced in 0.7.0.** A tester (a model) measured that stall: a pause of 15 s blocked `munmap`, and every thread that maps memory, for 15.1 s. [The `open` now makes the copy](full-disk-drops-mapped-store.md), so a writeback needs no daemon,
and the checker unmaps without `msync` again. The test is `unmapping_a_first_store_does_not_wait_for_a_paused_daemon` in `crates/weir/tests/e2e/working_tree/mounted_writebacks.rs`.
