# After a restore, `tag` never sent a commit that the leaf had fetched

**Found by** an independent tester (a model).

**How it showed.** On a scoped leaf that held a commit which the restored hubs lacked, `weir tag v1 ID` timed out at every attempt.

**Cause.** `tag` only waited for the outbox, which has the leaf's own commits.

**Fix.** If a hub lacks the manifest and the token may write, it writes the manifest to the outbox first. Doing so always left a read-only leaf with a write that blocked `reclone`,
which `tags::a_tag_that_a_read_only_token_requests_leaves_no_unacknowledged_write` tests.

**A first version** took that write for a commit of the command, as a tester (a model) found. A refused `tag` then kept its retry record, and named the wrong `id`. The request now runs
outside the recorded attempt, which `retries::a_refused_tag_leaves_no_attempt_to_finish` tests.

**Cost.** One HTTP request for each tag. Not measured.

**Test:** `reclone::restored_hubs::tag_pushes_a_fetched_commit_that_the_hubs_have_lost`.
