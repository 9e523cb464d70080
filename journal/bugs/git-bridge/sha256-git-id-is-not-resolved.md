# A scoped leaf did not resolve a SHA-256 git id

**Found by** an independent tester (a model).

**Symptom.** `checkout` and `cat` of such an id outside the scope timed out. Its first 63 digits worked.

**Cause.** It has the length of a manifest's id, so the leaf waited for that manifest.

**Fix.** A query fetches the manifest that the hub names. A command that waits asks a hub once nothing has arrived for 1 s, so an ordinary handoff needs no further request.

**Cost.** That second, and one request for each late manifest. At first that request [blocked the wait](../replication/handoff-waits-for-paused-hub.md).

**Test.** `scoped_leaf_fetches_a_commit_by_its_git_id` in crates/weir/tests/e2e/git/sha256.rs.
