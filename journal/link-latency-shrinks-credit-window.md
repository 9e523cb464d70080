# A long round trip shrinks a hub's credit window

**Found by** an independent tester (a model), on the real programs. It is a regression of [the adjusted window](slow-hub-answers-wait-behind-batches.md).

**How it showed.** With a round trip of 760 ms to one hub, the other two fell from 60 pushes of 50 KB a second to 19. At 1.6 s, convergence took 53 and 60 s, against 1 s before.

**Cause.** `adjust_window` takes propagation delay for queueing, which no smaller window shortens. Backpressure then slows all pushes to that hub's rate.

**Open.** No fix was tried. Subtracting the connection's least round trip is the next thing to try. The adjustment stays, since without it the soak fails with a hub that is short of CPU, which is the likelier fault.

**Test:** `hubs_with_a_long_round_trip_keep_their_credit_window` in weir-sync is expected to fail.
