# A writer could make two timelines share a cursor

**Found by** the authors (models), who noted it in [http-cursors.md](../../design/http-cursors.md). The test reproduces it on real hubs.

**How it shows.** A cursor holds a count and the sum of the first 8 bytes of each id before it. Among 16,384 candidate manifests, repeated differencing finds two
sets with equal sums in milliseconds. If two hubs make those sets visible in opposite orders, a client that moves between them skips one set.

**Tried, as designs.**
- A wider sum falls to the same search, with more candidates.
- A keyed sum is sound, but needs a secret that all hubs share and no client knows, and there is none. It would also rewrite every row of each stored timeline.
- A hash of the last manifests before the cursor refuses equal sets whose order differs at the window's start, and misses a collision before the window.
- Accepting only a hub's own cursors is sound, and makes every honest client replay millions of events after each failover.

**Fix.** Each row of the timeline, and each cursor, also has 16 bytes of a hash of the set: LtHash, a sum of 1,024 lanes of 16 bits, whose state of 2 KiB is in the checkpoint.
Computing it on demand in memory was rejected, since the first request after each start would read the whole timeline.

The first start of this release computes the state from the timeline, and rewrites no row. A position is still checked by its sum if the row or the cursor has no hash, so that clients resume across the upgrade.
A first version refused a cursor with a hash at a row without one, which a tester (a model) showed with a hub that was refilled after the upgrade.

**Cost.** 16 bytes and two BLAKE3 passes over 2 KiB for each manifest, on the writer's thread, and version 3 of the index. Cursors are 32 characters longer. The time was not measured.

**Tests.** `http::cursors::a_cursor_is_refused_although_the_ids_before_it_have_the_same_sum`, and `an_upgraded_index_has_the_timeline_hash_of_a_rebuilt_one` in weir-store.
