# One head crashed the example CI runner at every start

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A head had a valid path of 1,200 directories, or a symlink whose target has a NUL. The runner exited, again at each restart, so no
task could land on a branch that requires its check.

**Cause.** Python's `os.makedirs` and `shutil.rmtree` recurse for each directory. The hub refuses the archive of such a symlink, and the runner did not
expect a refusal. If the symlink came after the first 2 MiB, the hub could only abort the response, which a client takes for a broken connection.

**Fix.** The runner raises the recursion limit above the deepest valid path, and removes its directory with `rm`, so the deep head gets its true result.
The hub checks the symlinks before it starts an archive, and the runner records that refusal as `failed`.

**Rejected.** Recording `failed` after any error would fail good heads during an outage of the hubs.

**Cost.** An archive reads the tree's symlinks twice. It was not measured.

**Test.** `test_runner_gives_a_result_to_heads_that_are_hard_to_extract`, in examples/test_ci_runner.py. Without the fix the runner died of `RecursionError`.
