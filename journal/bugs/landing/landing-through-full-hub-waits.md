# An HTTP landing at a hub with a full disk waited for its timeout

**Found by** an independent tester (a model), on the real programs. The landing committed at once, and the request ended after 20 s with 504. A check result, or a hung disk, did the same.

**Cause.** A caller in the hub's process reads the store next, so its answer waits until the hub shows the record, which needs a write. Only the wait for two copies had a timeout.

**Fix.** After the same 1.7 s the answer is a retryable error if the hub's disk is full, failed or stalled. The request is still forwarded, since leaves and deferred writes need no write on that hub.

**Cost.** A hub whose flush takes over 5 s refuses an answer that it could have given later.

**Test.** `landing_through_a_hub_that_cannot_store_the_tip_fails_retryably` in weir-sync.
