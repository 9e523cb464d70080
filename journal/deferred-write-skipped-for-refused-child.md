# A deferred write never landed if a later child of it could not

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A deferred write to `main` got a child from a token that may not land. Both became visible together. Only the child's landing was requested, and
the first write was then neither landed nor a head. A child that conflicts had the same effect.

**Cause.** The hub treated all its deferred writes as one push, of which only the newest manifest of each line is landed.

**Fix.** That selection is made for each request, when it is recorded. Each recorded write is then landed, oldest first, as it would have been without the deferral.

**Rejected.** Trying the newest first and falling back to its parents needs fewer landings, but lets a younger write win a conflict with an older one.

**Cost.** A chain of separate deferred writes takes one landing each. It was not measured.

**Test.** `a_deferred_write_lands_although_a_later_child_conflicts`, in crates/weir/tests/e2e/http/landings.rs. It timed out without the fix.
