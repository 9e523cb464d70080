# A hub's merge bases cost more as tasks aged, until the hubs collapsed

**Found by** two testers (models), one with 12,000 agents on a cluster and one on a single machine.

**Symptom.** At a constant 20,000 pushes and 2,000 landings a minute, with no fault, the median hub went from 1.0 to 3.0 of its four cores in 180 s, and 13,431 operations failed. 62 and 67% of two hubs' samples were in merge bases.
On one machine, 1 and 2 of 90 handoffs ended within 5 s if the tasks had forked 10,000 to 15,000 landings ago.

**Cause.** A landing's time is a whole second. The index took any manifest with such a time for a possible copy of a git commit, and left every commit of that second to the walk. It also covered only 8,192 landings.
Its tests gave landings fractional times, so they never saw the first cause.

**Fix.** [The store labels every ancestor of a protected tip](../../design/stored-mainline-index.md), and all walks stop at those labels. That entry has the options, an attempt that failed, and the cost.
All 90 handoffs now end in time, with the three hubs at 0.3 cores together. A merge base took 7.1 ms after 100 landings and 6.4 after 5,100.

**Tests.** crates/weir-landing/tests/landing/ancestry.rs counts lookups on a leader's own landings. crates/weir-history/tests/history/mainline_index.rs counts nodes after a restart, also for commits from git, and compares the answers with the walk's.
`hubs_and_full_leaves_index_each_tip_also_after_a_restart` in crates/weir-sync/tests/protocol/landing/tips.rs checks that nodes build the index.
