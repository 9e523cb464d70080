# A leaf stayed on a hub whose reads hung

**Found by** an independent tester (a model). With the reads of one hub's disk blocked, `pull` and `tag` on its scoped leaves timed out, while `status` said `serving`.

**Cause.** A leaf timed its pushes, a full leaf's pulls and branch requests, but not listings or tag pages. The hub's heartbeats went on. By reading, the same held
for an idle scoped leaf, whose query a hub may hold back, and for a full leaf whose feed needs the hub's log.

**Fix.** A listing or a request for tag pages that is unanswered for 2 s makes the leaf move. That doubles with each move until the leaf has nothing left to do,
so a query that is slow on every hub finishes. A query that has been held back for 20 s is replaced with one that the hub must answer. A full leaf applies
to its hub's feed the check that it already made of [a relay's](relay-with-hung-disk-stalls-leaves.md).

**Rejected** on paper: a hub that reports itself as lagging when a read takes long. One client's long query would move all of that hub's leaves.

**Cost.** One more small request every 20 s from a quiet scoped leaf, and every 5 s from a full leaf (not measured).

**Test.** `failover::leaves_move_away_from_a_hub_whose_reads_hang`, for all three kinds of leaf.
