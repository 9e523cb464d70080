# During a large transfer, a landing of 2 MB reached another site four times later than in 0.6.0

**Found by** a tester (a model), on the real programs. It was a regression of [an earlier fix](fetches-repeat-bulk-batches.md), and was never released.

**How it showed.** Five hubs had 16 Mbit/s between their two sites, and a file of 120 MB was crossing. A commit of 2 MB that landed meanwhile was visible in the far site after 70 s, and with 0.6.0 after 20 s. So were all later tips.

**Cause.** Of its peers, a hub with a bulk backlog asked only the one that delivered it. That peer's replies waited behind its batches, and behind the large file's chunks if the hub had requested those too.

**Fix.** The hub also asks one other peer, on its bulk connection: the sender of the newest deferred artifact, or else the next in a rotation.
The request starts with the artifacts that lack least, and has only one chunk of a chunk list that lacks over eight. A reply is followed up only if at most eight references remain.

| Attempt | Result |
|---|---|
| Only the order, and one reply for each request | 25 s against 70 in virtual time, but 76 s on real hubs. The tester and the fixer had both blamed the chunks alone. In the next attempt's logs the hubs requested none, and the bulk source had not answered when the run ended |
| **The whole fix** | 12, 14 and 27 s on real hubs, with three placements of the hubs and leaves, one run each |

**Cost.** Up to two peers send a copy of a small fetch. An artifact that is really lost, from a file that lacks over eight chunks, heals by one chunk a round until the backlog ends.

**Still open.** The large file crosses the link between the sites over twice, as in 0.6.0. The tester measured 265 and 275 MB for 120 before this fix, and virtual time gives 281 MB for 112 with its first attempt. The cause was not isolated.

**Tests.** `a_landing_overtakes_a_large_file_on_its_way_to_another_site` shows the order and the limit. `a_hub_with_a_bulk_backlog_also_asks_a_peer_whose_connection_is_idle` shows the second peer.
`a_large_file_crosses_to_another_site_less_than_twice` is the expected failure.
