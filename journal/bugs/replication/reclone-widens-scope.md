# `reclone` widened the scope to every branch

**Found by** an independent tester (a model). After a `scope widen --rev ID` that failed, `reclone` turned the branches `main` into `*` and `main`.

**Cause.** The failure removed the revision from its rule and left the rule empty. `reclone` repeats each rule as a request, in which empty means every branch.

**Fix.** Empty rules are dropped when the note is read, which also covers the stores that hold one already. Removing them only when writing would not have.

**Cost.** None.

**Test.** `reclone::reclone_keeps_the_scope_after_a_widening_that_failed`.
