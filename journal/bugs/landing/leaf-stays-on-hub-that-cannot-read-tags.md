# A scoped leaf stayed on a hub that could not read its tags

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Every read of one hub failed with `EIO`, and a tag was created. Each `pull` and `tag` of that hub's scoped leaf timed out after 30 s.

**Cause.** The hub answers a failed read of tag pages with an empty reply. The leaf timed only unanswered requests, and asked the same hub again without end.

**Fix.** After 2 s of empty replies the leaf looks for another hub. That doubles with each move, since every hub may lack the page.

**Cost.** A leaf also leaves a hub that lacks a new page for 2 s.

**Test:** `landing::requests::a_scoped_leaf_leaves_a_hub_that_cannot_read_its_tags` in weir-sync.
