# The example client built on a fork that the policy had refused

**Found by** an independent tester (a model).

**How it showed.** On a branch with a policy and no tip, an allowed token's push also landed the files of a refused one.

**Cause.** The client took the first open head as its parent.

**Fix.** It passes over heads with `fork`.

**Test:** `test_branch_that_has_only_a_fork_names_no_commit` in examples/test_weir_client.py.
