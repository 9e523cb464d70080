# A long round trip shrinks a hub's credit window

**Found by** an independent tester (a model), on the real programs. It is a regression of [the adjusted window](../commands/slow-hub-answers-wait-behind-batches.md).

**How it showed.** With a round trip of 760 ms to one hub, the other two fell from 60 pushes of 50 KB a second to 19. At 1.6 s, convergence took 53 and 60 s, against 1 s before.

**Cause.** `adjust_window` takes propagation delay for queueing, which no smaller window shortens. Backpressure then slows all pushes to that hub's rate.

**Fix.** One round trip cannot tell latency from a queue, but a change of the window can. If the round trip keeps three quarters of its length behind half the window, or the window is at its minimum,
it counts as latency. The hub then aims at 1.5 times that. Any shorter round trip lowers the estimate.

| Tried or rejected | Why |
|---|---|
| The connection's least round trip, by reasoning | Latency can rise on an open connection |
| Learning the latency only at the smallest window, and aiming at 700 ms more | At 1.6 s the window collapsed first, and 17 of 400 pushes were missing at the end of a test. The test of a congested hub's acknowledgements failed too |
| Probing on the bulk connection, by reasoning | Both connections share the receiver's event queue, so a shortage of CPU would look like latency |

**Result.** On three real hubs, 60 pushes a second were offered for 60 s, each of 50 KB after compression. A proxy delayed one hub's links from the third second. Each cell is one run: of a release build before, and a development build after.

| Round trip | Pushes a second in the last 10 s, before | After | Seconds to converge, before | After |
|---|---|---|---|---|
| 760 ms | 10 | 60 | 12 | 0.5 |
| 1.6 s | 10 | 60 | 84 | 0.8 |

**Cost.** A hub that needs over 700 ms to read the smallest window can now wait about 1.5 times as long for each answer.

**Tests.** `hubs_with_a_long_round_trip_keep_their_credit_window` in weir-sync was an expected failure. `hubs_keep_their_credit_window_if_the_round_trip_rises_under_load` and
`the_credit_window_of_a_distant_hub_grows_again_after_congestion` are new.
