# A deferred write does not land if its hub is removed or loses its disk (open)

**Found by** the authors (models) for a lost disk, and by two independent testers (models) for a planned `remove-hub` and `replace-hub`.

**How it shows.** An HTTP write to `main` is deferred. The hub that took it is replaced. The missing blob arrives, and the commit stays a fork.

**Cause.** The request to land is only in that hub's `deferred-landings` file. A drain compares version vectors, which do not cover it.

**Tried, as designs.**
- A marker blob, whose id follows from the manifest's, would be replicated and acknowledged like any push, and each hub could look it up. But nothing records
  who pushed a blob. Any write token could upload the marker of another token's unlanded commit, and so land it past an `--allow-token` policy.
- A marker manifest has a pusher, but would appear in every timeline and list of heads.
- A drain that waits for the deferred writes never ends if a blob never arrives.

**What should work** is a message between hubs, so that the second acknowledging hub stores the entry too, and a draining hub hands over its own. It is not built.

**Test.** `a_deferred_write_lands_after_its_hub_is_removed`, in crates/weir/tests/e2e/known_issues/http.rs, is an expected failure.
