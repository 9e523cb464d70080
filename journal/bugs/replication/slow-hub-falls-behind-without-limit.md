# A hub with too little CPU fell behind without limit

**Found by** a model, in [the soak](../../design/soak.md). A follower needed 80 s to converge after the pushes had stopped, and P5 allows 60.

**Cause.** Any two hubs acknowledge a push, and a stream's credit window only limits what is in flight to the third. Nothing limited what the third had yet to be sent.

## Fix

Every hub stores every stream and gets every peer's durable vector, so it can measure a peer's backlog and rate without a new message. Both are in bytes, plus 1 KiB for each record.
Their quotient is the time that the peer would need if the pushes stopped. At 5 s the cluster may append 1.5 times the peer's rate, at 10 s that rate, and from 15 s half of it.
[protocol.md](../../../docs/internals/protocol.md#backpressure) has the rules.

| Rejected, by reasoning | Why |
|---|---|
| Stop the pushes at some backlog | A healthy hub that returns after ten minutes would stop the cluster until it had caught up. Half its rate of catch-up is more than clients offer |
| Each hub limits only its own streams | The leader's stream has the landings, which other hubs' pushes cause. Its backlog would grow while theirs stayed short |
| Count batches | A hub coalesces pushes, so their number says little about the work |
| Reject at once | A leaf's next write arrives before the retry of the rejected one, and is deferred. A flood would also get most of the rate |
| No minimum rate | A hub that stores one batch every four seconds would set the cluster's rate |

**A mistake on the way.** A hub first limited its own pushes if its probe of any one peer took 5 s. On real hubs the healthy ones then did so for moments, because the slow one answered late. It now takes most peers.

**Safety.** A delayed or rejected push is not yet in a batch, and has no confirmation. The rules for acknowledgements and visibility are unchanged, and so are the protocol and the store.

## Result

[soak.md](../../design/soak.md#a-slow-hub) has the runs on real hubs.

## Cost

A serving hub that is slow, whether for its CPU, disk or link, now sets the rate of pushes, down to the minimum. That includes an import. A client that offers more and never retries, as the soak's do, sees errors.
The hubs' logs name the slow hub, and stopping it lifts the limit. The cost on healthy hubs was not measured: one sample for each batch, and one pass over each peer's vector every 50 ms.

**Left.** A hub that cannot store even the minimum rates, 256 KiB a second of small pushes from each peer, still falls behind, as does one that is too slow to finish its recovery.
No rule bounds its lag without letting it slow the cluster to nothing. `a_hub_that_is_slower_than_the_minimum_rate_converges` is expected to fail.

**An attempt for recovering hubs** applied the limit to them too. `a_slow_hub_converges_after_load_during_its_recovery` then converged, but `a_slow_hub_that_starts_empty_delays_no_push` got 44 of its 150 pushes.
A replaced disk would slow the cluster for the whole copy, for a hub that answers no client meanwhile, so it was undone.

[Slow flushes](slow-flushes-disable-backpressure.md) and [the slow hub's own clients](../commands/slow-hub-answers-wait-behind-batches.md) needed further fixes.

**Tests.** `crates/weir-sync/tests/protocol/backpressure.rs`. Six failed with the limit disabled. Three others check that a dead, paused, cut off, hung, full or empty hub delays no push.

The minimum rate [was lowered later, and then restored](minimum-rate-outruns-slow-hub.md).
