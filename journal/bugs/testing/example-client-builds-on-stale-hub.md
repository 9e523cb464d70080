# The example client took its parent from a full hub

**Found by** an independent tester (a model).

**How it showed.** With the first hub full, two pushes to one branch both succeeded, each as a root commit.

**Cause.** The full hub answered the read from what it had, and only the write moved to another hub.

**Fix.** The client resolves the branch on a hub whose `/healthz` has just succeeded.

**Cost.** One more request for each push.

**Test:** `test_push_does_not_take_its_parent_from_a_hub_that_is_not_serving` in examples/test_weir_client.py.
