# A killed `clone --mount` could not be resumed

**Found by** a tester (a model).

**How it showed.** Each repeat failed with `ENOTCONN`.

**Cause.** The new server printed its state to the killed clone, and a closed pipe ends a weir process. The repeat then could not examine its directory. A starting daemon ended in the same way.

**Fix.** Both ignore that error, and `clone` replaces a dead mount at its directory.

**Test.** `server_outlives_the_reader_of_its_output` and `clone_resumes_in_a_dead_mount` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
