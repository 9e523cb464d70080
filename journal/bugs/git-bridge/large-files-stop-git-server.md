# One task's large files stopped the git server

**Found by** a tester (a model).

**How it showed.** An agent committed two files of 500 MB. A server with 1 GiB then answered every push with 503, since `git fast-import` was killed.

**Cause.** git keeps a file under `core.bigFileThreshold`, 512 MiB, in memory, with the previous one and a delta index.

**Fix.** weir runs git with a threshold of 32 MiB.

**Rejected.** Omitting a branch whose export fails or is slow: `git fetch --prune` would delete it. So a listing still waits for the export of every branch in it, and other requests wait behind that.

**A failed export also failed every push.** A push prunes nothing in the clone, so its listing now has such a branch without a commit. After a failure it exports the branches one by one, to find those that fail.
Each push repeats the failing export twice.

**Cost.** Files over 32 MiB get no deltas in a mirror or an export.

**Test.** `export_streams_a_file_that_exceeds_the_memory_of_git`, in crates/weir/tests/e2e/git_server/mirror.rs.
`push_to_main_succeeds_while_the_export_of_a_task_fails` is beside it.
