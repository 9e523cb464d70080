# `cluster bootstrap` never saw that a hub of 0.6.0 had applied its record

**Found by** a tester (a model), on the real programs. It was never released.

**How it showed.** Against hubs of 0.6.0, `bootstrap` took 2.06 s instead of 0.36 s, with the right result.

**Cause.** The command waits until applying its changes to a hub's membership alters nothing. A rebuild sets `first_min_epoch`, which 0.6.0 does not report, so the wait ran until its timeout.

**Fix.** A rebuild counts as applied once the hub's `min_epoch` has reached its own. It has no cost.

**Test.** `a_rebuild_counts_as_applied_on_a_hub_that_omits_first_min_epoch`.
