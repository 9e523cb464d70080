# `git status` made a concurrent `tar` fail in a mounted tree

**Found by** a tester (a model).

**How it showed.** `tar` exited 1 with "file changed as we read it", for a build output that nothing wrote.

**Cause.** The server could not see stores through a mapping that was passed through. So each listing gave a new ctime to every file that had been open for reading and writing.

**Fix.** [No file is passed through any more](../../design/exact-mounted-files.md). Only a file that a process of a killed 0.6.0 server still has open for writing gets such ctimes.

**Test.** `random_system_calls_give_the_results_of_a_plain_directory` in `crates/weir-worktree/src/tests/mounted/differential.rs`, which compares the ctime after such an `open` and a status.
