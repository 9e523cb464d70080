# A rename kept the ctime in a mounted tree

**Found by** a tester (a model).

**How it showed.** An incremental `tar` archive lacked a file that `mv` had replaced.

**Cause.** A rename changed only the times of its directories.

**Fix.** A rename, a link and an unlink change the ctime of each file that a process can still see.

**Test.** `random_system_calls_give_the_results_of_a_plain_directory` in `crates/weir-worktree/src/tests/mounted/differential.rs`.
