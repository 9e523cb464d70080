# The liveness check misses a demotion that arrives after its leader's death

**Found by** the simulator: seed 800190110 of the profile `rollback`.

Of three hubs, hub-0 was partitioned and paused, and lost its connections. The leader, hub-1, proposed its demotion while isolated, and died permanently at 12.00 s.
The delayed entry reached hub-2 at 12.07 s. hub-2 was elected and committed it, which left the voters hub-1 and hub-2. Landings stopped, and nothing was lost.

**Cause.** That is a [documented limit](../../../docs/internals/consensus.md#what-stops-landings): a voter is demoted, and another dies before it is promoted again.
The checker exempts a run if a surviving hub is reconfiguring at the death. Here only the dead hub had the entry then.

**Fix.** The checker also exempts a run if the dead hub was reconfiguring at its death, and a running hub then applies a configuration with a learner and two voters, of which the dead hub is one.
Only the checks that need a majority are skipped. No consensus rule changed, so the limit remains.

**Tests.** `demotion_by_a_dead_leader_exempts_landings_from_liveness` in `testing/weir-sim/tests/seeds.rs` runs the seed. A change to the simulator's schedule can make the seed miss this case.
