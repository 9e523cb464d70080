# Copies over 32 generations apart were not matched (partly open)

**Found by** an independent tester (a model).

**Symptom.** 40 stacked tasks each started at an imported branch, and a scoped leaf imported their export as `main`. The last task's landing dropped a deletion.

**Cause.** Each such start adds a manifest that is no git commit. Candidates for a copy had to be within 32 generations.

**Fix.** The 16 nearest manifests of the same second beyond that distance are candidates too. An exhaustive search of the leader keeps those up to 16,384 generations above a source's commit.

**Cost.** Up to 16 more comparisons for a commit whose second has many others, and about 100 bytes for each kept manifest during such a search. Not measured.

**Open.** The searches still end 32 generations below the fork point, so a copy is missed if those manifests are common ancestors. With overlapping tasks an unbounded search would read the whole history
for each landing. An exact bound needs their count in every node's index; that was not built. `copies_are_bases_after_many_manifests_that_stand_for_a_ref` is expected to fail.

**Test.** `copies_above_the_fork_point_are_bases_at_a_large_generation_offset` in crates/weir-landing/src/mainline/tests.rs.
