# Copies over 32 generations apart were not matched (partly open)

**Found by** an independent tester (a model).

**Symptom.** 40 stacked tasks each started at an imported branch, and a scoped leaf imported their export as `main`. The last task's landing dropped a deletion.

**Cause.** Each such start adds a manifest that is no git commit. Candidates for a copy had to be within 32 generations.

**Fix.** The 256 nearest manifests of the same second beyond that distance are candidates too. An exhaustive search of the leader keeps those up to 16,384 generations above a source's commit.
Both searches follow the other side's unfinished branches for 4,096 generations below the fork point. A first version had 16 and 32, and missed the copy once those 40 tasks had landed.
The leader follows only the branches that landed after the fork point, which its labels tell exactly.

**Cost.** A search for merge bases across the landing of a branch that began 20,000 landings earlier took 23 ms instead of 0.4. Without such a landing it took 0.3 ms in both, and the leader's
exhaustive search 3 to 4 ms (one run each, in memory, development build).

**Open.** Both bounds remain. Without the first, every task that is open when an old branch lands reads the history back to that branch's start, in each merge, and on a hub for a scoped leaf.
Without the second, the leader compares every pair of a stream's commits of one second. An exact bound needs the count of such manifests in every node's index.
`copies_are_bases_at_any_generation_offset` is expected to fail.

**Tests.** `copies_are_bases_after_many_manifests_that_stand_for_a_ref` and `copies_are_candidates_among_the_commits_of_a_long_rebase` in crates/weir-landing/src/mainline/tests.rs.
