# After a restore, `tag` never sent a commit that the leaf had fetched

**Found by** an independent tester (a model).

**How it showed.** On a scoped leaf that held a commit which the restored hubs lacked, `weir tag v1 ID` timed out at every attempt.

**Cause.** `tag` only waited for the outbox, which has the leaf's own commits.

**Fix.** It writes the manifest to the outbox first, as `land` does.

**Cost.** One push for each tag. Not measured.

**Test:** `reclone::restored_hubs::tag_pushes_a_fetched_commit_that_the_hubs_have_lost`.
