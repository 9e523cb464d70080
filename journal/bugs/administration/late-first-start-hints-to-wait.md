# A late first `cluster up` said that the hubs continue by themselves

**Found by** an independent tester (a model).

**How it showed.** Over a day after `cluster init`, empty hubs wait for `cluster rebuild`. The timeout's message said so, and its hint said to keep waiting.

**Cause.** Every timeout had that hint.

**Fix.** If a hub's report names a rebuild, the hint points to the message, in `cluster wait` too.

**Test:** `former_members::rebuild_starts_a_new_cluster_from_old_configurations`.
