# Small HTTP pushes waited behind a large push of the same token

**Found by** an independent tester (a model), on the real programs. [An earlier fix](../replication/large-push-stops-throttled-hub.md) missed it.

**How it showed.** Under backpressure, while a second push of 8,000 blobs was delayed, other clients of its token made 40 small pushes in 22 s, with a maximum latency of 4.9 s.

**Cause.** `Throttle::release_pushes` considered only each sender's first push, and all HTTP clients of a token are one sender.

**Fix.** A push without a connection may overtake one that the limiter does not allow. Concurrent HTTP requests have no order, and a leaf's pushes keep theirs.
The tester's case then made 261 small pushes, with a maximum latency of 0.37 s (one run of each version).

**Cost.** The small pushes take up to half of the rate, so the large push can wait twice as long, with retryable errors, as it already did beside other tokens.
A release scans the queue of a sender whose first push is delayed.

**Test.** `a_delayed_large_push_does_not_block_small_http_pushes_of_its_token` in weir-sync failed before.
