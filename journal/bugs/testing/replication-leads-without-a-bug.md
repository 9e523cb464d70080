# Leads that showed no bug

A model checked each.

| Lead | Check | Result |
|---|---|---|
| A push that backpressure delays outlives its token's expiry | Three real hubs, one behind a slow link, and ten HTTP writers whose token expired | Their last pushes had waited for up to 4.2 s. Each got 401, and none was stored 8 s later. By reading, closing a wire client's connection drops its pushes too |
| 25,000 deferred writes land slowly | Three real hubs with stores in memory, and sibling commits on `main` that lacked one blob | They landed in about 140 s, at 125 to 230 a second. Other landings took at most 50 ms meanwhile. They land one at a time, to keep their order |
| Of two hubs, a leader whose reads hang blocks landings | `leader_of_two_hubs_hands_over_if_its_reads_hang` in weir-sync, on a simulated network only | It hands over after 5 s, and the landing succeeds |
| Hubs that are all emptied refuse the token of Prometheus, so `WeirNeedsRebuild` does not fire | Three real hubs | That token got 401, and `default` got `weir_needs_rebuild 1`. No hub has the token's record any more, so accepting it would mean accepting any. The tester saw `WeirCannotAcknowledge` fire |
