# A new backup timed out without naming the destroyed blob that it waited for

**Found by** an independent tester (a model). Every copy of one old blob of `main` was destroyed. `backup create` in a new directory then timed out on each attempt, with no cause.

**Cause.** A full replica shows a manifest only with all of its history, so the tip stayed deferred, and a pull waits for the tips. Nothing reported that.

**Fix.** The leaf's status, and so the timeout's message, names the tip and an absent artifact, and says that `weir blob put` repairs it. The same holds for a full clone.
The backup still does not succeed: it would restore to a cluster without `main`. It stays retryable, since any leaf may supply the blob.

**Cost.** None.

**Test.** `lost_batches::a_pull_that_waits_for_a_tip_with_a_destroyed_blob_names_that_blob`.
