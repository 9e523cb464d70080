# A deferred write never landed if a later child of it could not

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A deferred write to `main` got a child from a token that may not land. Both became visible together. Only the child's landing was requested, and
the first write was then neither landed nor a head. A child that conflicts had the same effect.

**Cause.** The hub treated all its deferred writes as one push, of which only the newest manifest of each line is landed.

**Fix.** The hub records which children came in the same request, and passes over a visible manifest only for such a child. The others are landed oldest first, as they would have been without the deferral.

**The first fix** recorded only the newest manifest of each request. An independent tester (a model) showed that a parent then never landed while its child stayed deferred.
`a_deferred_write_lands_while_a_child_of_the_same_push_stays_deferred` has that case; only the tester's script was run against the first fix.
The second still skipped a write that a later push repeated beside its child, as another tester (a model) showed. A manifest that was ever the newest of a request now always lands.

**Rejected.** Trying the newest first and falling back to its parents needs fewer landings, but lets a younger write win a conflict with an older one.

**Cost.** A chain of separate deferred writes takes one landing each. It was not measured.

**Test.** `a_deferred_write_lands_although_a_later_child_conflicts`, in crates/weir/tests/e2e/http/deferred_landings.rs. It timed out without the fix.
