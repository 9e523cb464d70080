# A killed mount server loses stores through a mapping

**Found by** an independent tester (a model).

**Symptom.** A process stored through a shared mapping, and kept it. The server was killed 3 s later, and the next mount had the old content.

**Cause.** Such a store only marks a page in the kernel's cache. The server learns of it at a writeback, and the kernel drops the pages of a dead mount.

**Partial fix.** The server writes the dirty pages back every second, so the tester's case passes.

**Cost.** Each second, one open and one fsync of each file that is open for reading and writing. That fsync does not reach the disk. Not measured.

**Limit.** A store of the last second is still lost. FUSE reports no store, so no interval closes that gap. Direct I/O forbids shared mappings or caches them alike. Not built: FUSE passthrough, which
needs `CAP_SYS_ADMIN` in the initial user namespace, and a second process that holds the connection for the next server, which would also have to restore the kernel's node ids and unanswered requests.

**Why no mode of the server helps,** from the kernel's `fuse-io.rst` and `fs/fuse/file.c`. Write-through applies only to `write` calls. The first store into a page runs `fuse_page_mkwrite`, which sends no data,
and later stores run no kernel code. Data leaves only in a writeback, which needs a live connection. Direct I/O without `FUSE_DIRECT_IO_ALLOW_MMAP` loses nothing, since it refuses every shared mapping, and with it the
programs that need one. So only the two designs above remain, and the second loses the same stores if its own process is killed.

**Tests.** `store_through_a_mapping_reaches_its_backing_file_without_a_command` in crates/weir-worktree/src/tests/mounted/updates.rs.
The loss is [not silent](../../design/lost-pages.md#stores-through-a-mapping).
