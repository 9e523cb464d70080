# Bulk traffic keeps a push from reporting a damaged write

**Found by** the lead (a model), by running the end-to-end tests while 15% of their hubs were paused for each 0.5 s.

**How it showed.** `weir push` on a leaf with a damaged chunk of an unpushed file timed out with `outcome_unknown` in 18 of 200 runs. It should fail with `verification_failed`. All but one of the errors named the damaged blob.

**Cause.** The leaf reports damage only once the hub has answered every other write, so that a leaf without a daemon still delivers its other commits. The hub rejects the incomplete manifest only after 5 s without bulk data, which might complete it.
Each failover sent bulk data again, and any other leaf's has the same effect. Without either, the report took 10 s of simulated time.

**Open.** No code was tried. A limit on the leaf's wait would cut short the other commits on a slow link. The exact fix is for the leaf to work out which of its writes reference the damaged artifact, through chunk lists and parents.

**Test:** `a_damaged_write_fails_a_push_while_the_hub_receives_bulk_data` in weir-sync is expected to fail. With small pushes from the other leaf its assertion holds.
