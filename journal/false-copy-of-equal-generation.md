# Two different commits of one generation were taken for copies

**Found by** an independent tester (a model).

**Symptom.** A stream had two commits with one second, message, tree and generation, and other parents. A landing took them for a merge base, and dropped a change.

**Cause.** Parents were compared only if the generations differed.

**A first fix** required the parents to have the same seconds. Different parents of one second still matched.

**Fix.** The ancestors in git are compared in pairs, by second, files and submodules, down to a common manifest or git id. Their messages and headers are not compared: a stream drops signatures, and no merge reads them.
A scoped leaf compares those that it has. A search remembers the pairs that differ, since it goes on with their parents.

**Cost.** One comparison of two trees for each copied commit without a git id on both sides.

**Tests.** `commits_whose_different_parents_have_one_time_are_no_copies` and `long_histories_that_differ_only_at_the_start_are_no_copies` in crates/weir/tests/e2e/git/copies.rs.
