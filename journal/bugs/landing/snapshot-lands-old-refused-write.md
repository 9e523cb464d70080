# A rolled-back hub landed a deferred write that had been refused long ago

**Found by** an independent tester (a model).

**How it showed.** A write was deferred in a snapshot of one hub's disk. The policy refused it and 9,000 others, and was lifted. The hub returned with the snapshot, and landed the write.

**Cause.** Hubs [drop old refusals](forgotten-refusal-lands.md) once every peer has stored them. A rollback undoes that.

**Fix.** A hub that knows of its rollback forgets the manifests that it started with, if a peer sends 2,048 refusals that it lacks. That peer then sends those that still wait. Every hub now sends its entries only after the peer's refusals have arrived, so outdated ones do not spread.

Discarding them after every rollback was rejected: hubs that are all rolled back would lose every pending landing. Two hubs that are rolled back at once needed [a further fix](two-rolled-back-hubs-land-refused-write.md).

**Cost.** One more round trip before the entries on each new connection between hubs.

**Test:** `a_rolled_back_hub_does_not_land_a_deferred_write_whose_refusal_its_peers_have_dropped`, with and without the position file.
