# `F_SETFL` could not clear `O_APPEND` or `O_DIRECT` in a mounted tree

**Found by** a tester (a model).

**How it showed.** `dd oflag=direct` failed on its last block. After `O_APPEND` was cleared, a write at offset 0 went to the end of the file.

**Cause.** The kernel opens a backing file once, with the flags of the `open`.

**Fix.** [No file is passed through any more](../../design/exact-mounted-files.md).

**Cost.** Each write is a request to the server.

**Test.** `random_system_calls_give_the_results_of_a_plain_directory` in `crates/weir-worktree/src/tests/mounted/differential.rs`.
