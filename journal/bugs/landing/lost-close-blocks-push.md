# A pending cancellation whose close was lost failed every `push`

**Found by** a tester (a model). It was a regression from [the pending cancellations](push-of-close-cancels-nothing.md), in no release.

**How it showed.** A scoped leaf closed a fork without `--push` and was recloned. The hubs were restored from an earlier backup. Each `push`, and the `close --push` of its hint, then timed out.

**Cause.** The reclone kept the pending entry but not the closing manifest. The leader waited for that manifest, and the entry stayed after every retryable error.

**Fix.** If the leaf lacks the manifest, a majority answers, and the hubs that are asked lack it too, `push` drops all such entries and fails once with `history_missing`. `close` then writes a new manifest instead of waiting for the old one.

**Cost.** Not measured. One confirmation of the tips and one query, only for a pending close that a reclone has dropped.

**Test.** `close_that_a_reclone_and_a_restore_have_lost_fails_one_push_and_can_be_repeated`.
