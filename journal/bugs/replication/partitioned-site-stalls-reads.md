# Reads in a partitioned site wait for the silent hubs

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With 8 of 12 hubs paused, `checkout`, `pull` and `commit --push` of a scoped leaf without a daemon took 6 to 7 s instead of 0.1 s, and `merge` 11 s.
A daemon's reads stalled for 4 to 5 s or more each time its tolerance of lagging hubs ended. The answers were right.

**Cause.** A regression of [the fix of stale reads](leaf-without-daemon-reads-stalled-hub.md). A lagging hub gets reads only after the others have been tried, and six silent hubs fill `MAX_CANDIDATE_COUNT` for their timeout of 5 s.

**Fix, for a daemon.** It starts the next search 10 s before its tolerance ends, and goes on reading meanwhile. It reads from a lagging hub no longer after a failed search than before, so no answer is older.

**Cost.** In such a site a daemon searches after about 20 s instead of 30.

**Fix, for requests by id.** A manifest and a merge base cannot be stale, so the leaf asks a lagging hub for them at once. A scoped leaf lists the heads there first, and answers no pull or branch from that listing.

**Fix, for a leaf's first pull or read by name,** which is every such command without a daemon. It waits 0.7 s if its hub reaches no majority either ([the options](../../design/partitioned-site.md)).

**Tests,** in crates/weir-sync/tests/protocol/landing/minority.rs: `only_the_first_read_of_a_leaf_in_a_partitioned_site_waits`, `requests_by_id_in_a_partitioned_site_wait_for_no_silent_hub` and `a_pull_in_a_partitioned_site_does_not_wait_for_the_silent_hubs` failed before.
