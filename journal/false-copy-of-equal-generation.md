# Two different commits of one generation were taken for copies

**Found by** an independent tester (a model).

**Symptom.** A stream had two commits with one second, message, tree and generation, and other parents. A landing took them for a merge base, and dropped a change.

**Cause.** Parents were compared only if the generations differed.

**Fix.** At equal generations, the parents in git must have the same seconds.

**Cost.** The parents are read for each match. Commits without a git id still match if their different parents have one second too, or if the node lacks their history.
`commits_whose_different_parents_have_one_time_are_no_copies` is expected to fail; no fix was tried.

**Test.** `commits_of_one_generation_whose_parents_have_other_times_are_no_copies` in crates/weir/tests/e2e/git/copies.rs.
