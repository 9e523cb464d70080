# A handoff waited for a paused hub although its manifest had arrived

**Found by** an independent tester (a model).

**Symptom.** `checkout ID` on a scoped leaf took 6 to 60 s instead of 1.7 s.

**Cause.** After 1 s it [asked its hub](../git-bridge/sha256-git-id-is-not-resolved.md) whether the id was a git commit's, and blocked on the answer.

**Fix.** Another thread asks, and the wait ends with the manifest or with an answer that names another.

**Cost.** That thread can outlive the command until its requests time out.

**Test.** `handoff_does_not_wait_for_a_paused_hub_to_resolve_the_id` in crates/weir/tests/e2e/git/sha256.rs.
