# A mapping that outlasted its descriptor lost its lock and kept its mtime

**Found by** a tester (a model).

**How it showed.** `flock` succeeded while another process still had the locked file mapped, and a store through the mapping left the mtime.

**Cause.** A mapping that is passed through refers only to the backing file, so the kernel released the description at `close`.

**Fix.** [No file is passed through any more](../../design/exact-mounted-files.md). The kernel keeps `flock` locks itself again, so `LOCK_NB` fails at once.

**Test.** `random_system_calls_give_the_results_of_a_plain_directory` in `crates/weir-worktree/src/tests/mounted/differential.rs`.
