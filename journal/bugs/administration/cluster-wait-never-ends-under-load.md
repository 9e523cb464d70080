# `cluster wait` timed out on a healthy cluster under load

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With round trips of 150 ms between the hubs, and 5,000 pushes a minute to one, it ended with "hub-1 has the only copy of a push". 0.4.0 returned at once.

**Cause.** A regression of the wait for second copies. Each hub had to be seen once without any batch in flight, which needs a whole round trip without a push. The waits of `remove-hub` had the same rule.

**Fix.** A hub's status has the ranges of the batches that only it holds. The commands wait for those of its first report, and ignore later ones.

**Cost.** One more field in the status.

**Test:** `a_hub_that_always_has_new_batches_passes_once_those_of_its_first_report_are_copied` in weir. The tester's script timed out before, and passes.
