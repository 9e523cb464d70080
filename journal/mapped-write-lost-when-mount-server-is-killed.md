# A killed mount server loses stores through a mapping (open)

**Found by** an independent tester (a model).

**Symptom.** A process stored through a shared mapping, and kept it. The server was killed 3 s later, and the next mount had the old content.

**Cause.** Such a store only marks a page in the kernel's cache. The server learns of it at a writeback, and the kernel drops the pages of a dead mount.

**Fix.** None. FUSE reports no store, so a periodic writeback would only shorten the time, at an fsync of every writable file in each period. Direct I/O
forbids shared mappings or caches them alike. Only FUSE passthrough maps the backing file itself, and that needs `CAP_SYS_ADMIN` in the initial user namespace. None of these was built.

**Test.** `store_through_a_mapping_survives_a_killed_server` in crates/weir/tests/e2e/working_tree/mounts.rs is expected to fail.
