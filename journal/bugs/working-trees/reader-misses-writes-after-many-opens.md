# A reader missed writes and locks after it had opened 64 files

**Found by** a tester (a model).

**How it showed.** Python imported 100 modules of a mounted tree, and opened a tracked SQLite file read-only. It saw one row of three, and a writer committed through its read lock.

**Cause.** The server took such a thread for a search, and passed the file through to the shared object. A writer then got a new inode, and the reader kept the old one with its `fcntl` locks and mappings.

**Fix.** [No file is passed through any more](../../design/exact-mounted-files.md).

**Cost.** Each tree caches what it reads.

**Test.** `record_lock_and_mapping_of_a_search_belong_to_the_file_that_a_writer_opens` and `edit_of_a_file_that_a_search_has_open_reaches_that_reader_and_no_object` in `crates/weir-worktree/src/tests/mounted/shared_content.rs`. The second had required the stale content.
