# After a reclone, the repeat of `close --push` failed for good

**Found by** a tester (a model).

**How it showed.** On a scoped leaf, `close FORK --push` exited with 4. After `weir reclone` each repeat said "not a head", so the cancellation was never recorded. Another scoped leaf got the same error.

**Cause.** The command searched the leaf's heads for the closing manifest, and a scoped leaf follows no closed head.

**Fix.** The [pending cancellation](push-of-close-cancels-nothing.md) has that manifest's id, and the repeat fetches it. Any other scoped leaf asks a hub whether the fork is closed, and if so writes a second closing manifest, with which it requests the cancellation.

**Test.** `close_is_confirmed_by_a_scoped_leaf_that_lacks_the_closing_manifest`.
