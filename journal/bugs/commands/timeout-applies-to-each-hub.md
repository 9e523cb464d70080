# `--timeout` applied to each hub

**Found by** an independent tester (a model).

**How it showed.** With three paused hubs, `blame --timeout 2` on a scoped leaf took 6 s.

**Cause.** Each hub that the leaf asked got the whole timeout.

**Fix.** Each gets its usual timeout or its share of the remaining time, whichever is longer, and never more than remains.

**Cost.** With a short timeout, a silent first hub leaves no time for the others.

**Test:** `review::ranges::timeout_bounds_the_waits_for_all_hubs_together`.
