# A paused hub landed a deferred write that had been refused

**Found by** an independent tester (a model).

**How it showed.** A hub was paused during its request to land a deferred write. The policy refused the other hubs' requests, and was then lifted. The hub resumed, and the write landed.

**Cause.** The hub sent the request again on its new connection, without [waiting for refusals](returning-hub-lands-before-refusals.md).

**Fix.** Such a request fails when the route to the leader changes. After any failure the hub gets the refusals before its next request.

**Cost.** A change of leader delays a deferred write's landing by the retry delay of 1 s.

**Test:** `request_for_a_deferred_write_is_not_sent_again_to_a_new_leader` in weir-sync.
