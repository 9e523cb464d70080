# Bulk traffic keeps a push from reporting a damaged write

**Found by** the lead (a model), by running the end-to-end tests while 15% of their hubs were paused for each 0.5 s.

**How it showed.** `weir push` on a leaf with a damaged chunk of an unpushed file timed out with `outcome_unknown` in 18 of 200 runs. It should fail with `verification_failed`. All but one of the errors named the damaged blob.

**Cause.** The leaf reports damage only once the hub has answered every other write, so that a leaf without a daemon still delivers its other commits. The hub rejects the incomplete manifest only after 5 s without bulk data, which might complete it.
Each failover sent bulk data again, and any other leaf's has the same effect. Without either, the report took 10 s of simulated time.

**Fix.** The leaf works out which of its writes need the damaged artifact, through chunk lists, baselines and parents, and does not wait for their rejection. It does so only once the hub has said that it lacks that artifact.
A limit on the leaf's wait was rejected, since it would cut short the other commits on a slow link.

**Cost.** While a push waits beside a damaged write, a background job reads the later writes at each retry. The records of a damaged write cannot be listed, so of its manifests only those that a later write names
are examined. If only an earlier manifest of that write has the damaged file, as in an import, the leaf waits for the hub as before.

**Test:** `a_damaged_write_fails_a_push_while_the_hub_receives_bulk_data` in weir-sync failed before.
