# A full disk dropped a store through a mapping, and the commit lacked it

**Found by** a tester (a model).

**How it showed.** With a 4 MB file and 1 MiB free, `open`, `mmap` and `munmap` succeeded. `commit --push` then landed without the edit or a warning.

**Cause.** The first writeback copied the stored file, and its failure marked nothing.

**Fix.** An `open` for reading and writing makes the copy, and gets the error. The copy stays out of the log until the first write, so the file keeps its ctime and an `open` alone costs no fsync. A file that is open for writing stays an edit through a commit.
A writeback can still fail, into a hole or on a bad disk. The server notes that in memory, and the file's id stays in its log of mappable files. At the next listing it writes the same report as after a kill and fails that command, which is retryable. The next one marks the file. A short write counts as a failure too.

**Not chosen.** `FUSE_ATOMIC_O_TRUNC` would spare the copy for `O_RDWR | O_TRUNC`. By our reading the kernel then truncates without the inode's lock, so a concurrent append could leave a hole.

**Cost.** Such an `open` of an unedited file copies it, at most about once a second.

**Test.** `store_into_an_unedited_file_needs_no_disk_space_after_its_open` and `failed_writeback_marks_its_file_and_drops_the_page` in `crates/weir/tests/e2e/working_tree/mounted_writebacks.rs`.
