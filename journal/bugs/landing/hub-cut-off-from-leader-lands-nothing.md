# A hub that is cut off only from the leader lands nothing

**Found by** an independent tester (a model), on the real programs.

**How it showed.** The hub answered every HTTP landing with a retryable 503, and `/healthz` with 200. Leaves moved to another hub after 2 s.

**Cause.** A hub forwards requests only on its own connection to the leader. The others still hear that leader, so no election follows.

**Fix.** The leader [transfers its role](../../design/leader-placement.md) to a voter that reaches more hubs.
Failing `/healthz` would take every hub out of a load balancer while there is no leader, although pushes and reads work.

**Test:** `a_hub_that_is_cut_off_only_from_the_leader_lands` in weir-sync failed before.
