# A scoped leaf got a new tag after up to a second

**Found by** a tester (a model): 0.6 s at the median while `main` had ten landings a second, against the documented 0.2 s.

**Cause.** The record of the tags travelled with the tips, which a scoped leaf gets once a second.

**Fix.** It goes out at once, as a new protection does.

**Cost.** One more message to each leaf for each change of the tags.

**Test:** `a_scoped_leaf_gets_a_record_of_the_tags_before_its_next_slot` in `hub/branches/feed.rs`.
