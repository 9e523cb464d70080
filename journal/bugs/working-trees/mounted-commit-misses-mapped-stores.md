# A commit in a mounted tree could miss stores made through a mapping

**Found by** the authors (models), whose journal called the remedy a heuristic.

**How it showed.** The released program missed no store in 324 commits, some beside 2 GB of dirty mappings or four busy writers. But its method was unsound, and a
variant of it missed a store in two of two runs.

**Cause.** The server called `syncfs`, waited until no writeback arrived, and went on in any case after 1 s. On FUSE, `syncfs` promises less than that needs. With the server
stopped, `cachestat` showed 256 of 384 pages still dirty when `syncfs` returned, and 128 a second later: the kernel skips files while its queue is congested.

**Fix.** The server answers `open` and `release`, and so knows the files that are open for reading and writing, which a writable mapping needs. Before a command lists the tree,
it fsyncs those through the mount. That waits for exactly their dirty pages. It answers its own fsync without touching the disk. A file that no path reaches is invalidated by its id, which also writes its pages; at first such a
file failed the command, as an independent tester (a model) showed with one below another mount. The polling of threads and the time limit are gone.

**Two attempts failed.**
1. Waiting for an empty queue of writebacks, for up to 20 s. An independent tester (a model) ran four processes that store and `msync` in a loop. The queue was never
   empty, and every commit failed.
2. Waiting until one page had been written three times, which shows that an ordered queue has advanced past the `syncfs`. Commits ended, and missed a store. That led to the experiment above.

**Rejected.** Finding mappings in `/proc/*/maps` misses other PID namespaces. Syncing every cached file would cost each `status` a call for each file that a search has read.

**Cost.** Each `open` in the tree is now a request to the server. A repeated search of 10,000 files then took 296 to 909 ms, and 123 to 146 before.

**Test.** `writers_that_never_stop_storing_through_mappings_block_no_commit`, in crates/weir/tests/e2e/working_tree/mounts.rs. It failed with both attempts. No test fails with the released method.
