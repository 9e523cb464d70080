# Two different commits of one generation were taken for copies

**Found by** an independent tester (a model).

**Symptom.** A stream had two commits with one second, message, tree and generation, and other parents. A landing took them for a merge base, and dropped a change.

**Cause.** Parents were compared only if the generations differed.

**A first fix** required the parents to have the same seconds. Different parents of one second still matched.

**Fix.** The ancestors in git are compared in pairs, by second, files and submodules, down to a common manifest or git id. Their messages and headers are not compared: a stream drops signatures, and no merge reads them.
A scoped leaf compares those that it has. A search remembers the pairs that differ, since it goes on with their parents.

**A fault of this fix,** which a tester (a model) found: it compared the whole trees of every pair. A landing between two copies of 5,000 commits took 24 s, and with 15,000 each leader gave up after 60 s.
Ancestors are now compared by the changes to their children, and only the nearest 1,024 pairs. Histories that agree that far count as one, and their shared tree is the base.
`comparison_of_two_copies_reads_a_bounded_part_of_their_histories` in crates/weir-history/tests/history/ancestry.rs tests the bound.

**Cost.** Both of those landings take about 1 s (development build, one run each), where the first took 0.4 s without the comparison.

**Tests.** `commits_whose_different_parents_have_one_time_are_no_copies` and `long_histories_that_differ_only_at_the_start_are_no_copies` in crates/weir/tests/e2e/git/copies.rs.
