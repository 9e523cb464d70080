# A deferred write to `main` landed although its author had closed it

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A manifest on `main` was written to one hub while a blob was missing. Its closing manifest was written to another hub, and reached
all three. When the blob arrived, the closed commit landed.

**Cause.** A hub lands its deferred writes once they are visible, and looked for closing manifests only in its own list of such writes. A repeated
write had a check against the store, but only for a closing manifest that is the write's own child. So both paths also landed a write whose
*descendant* had been closed.

**Fix.** Both paths call `is_abandoned`: some closed head reaches the write, and neither the tip nor an open head of the branch does.

**A wrong first design** followed every parent from the closed heads. A leader closes a deposed leader's proposal, whose second parent is a source that
nobody abandoned, so that source would have been dropped. The walk follows only first parents below a closing manifest.

**What remains, by nature.** Closing is a push, which two hubs acknowledge, and landings are not ordered with pushes. A hub that is cut off from
the closing manifest, and gets the blob, still requests the landing.

**Cost.** Nothing for a write that is a head. Otherwise two walks down to the write's generation. It was not measured.

**Test.** `a_write_that_was_closed_through_another_hub_does_not_land`, in crates/weir/tests/e2e/http/landings.rs. It failed without the fix.
