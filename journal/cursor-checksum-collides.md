# A writer can make two timelines share a cursor (open)

**Found by** the authors (models), who noted it in [http-cursors.md](http-cursors.md). The test reproduces it on real hubs.

**How it shows.** A cursor holds a count and the sum of the first 8 bytes of each id before it. Among 16,384 candidate manifests, repeated differencing finds two
sets with equal sums in milliseconds. If two hubs make those sets visible in opposite orders, a client that moves between them skips one set.

**Tried, as designs.**
- A wider sum falls to the same search, with more candidates.
- A keyed sum is sound, but needs a secret that all hubs share and no client knows, and there is none. It would also rewrite every row of each stored timeline.
- A hash of the last manifests before the cursor refuses equal sets whose order differs at the window's start, and misses a collision before the window.
- Accepting only a hub's own cursors is sound, and makes every honest client replay millions of events after each failover.

**What should work** is a collision-resistant hash of sets, such as a sum of curve points, kept for every few thousand rows. It needs a migration of the index, and is not built.

**Test.** `a_cursor_is_refused_although_the_ids_before_it_have_the_same_sum`, in crates/weir/tests/e2e/known_issues/http.rs, is an expected failure.
