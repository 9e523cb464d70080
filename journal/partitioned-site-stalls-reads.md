# Reads in a partitioned site wait for the silent hubs

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With 8 of 12 hubs paused, `checkout`, `pull` and `commit --push` of a scoped leaf without a daemon took 6 to 7 s instead of 0.1 s, and `merge` 11 s.
A daemon's reads stalled for 4 to 5 s or more each time its tolerance of lagging hubs ended. The answers were right.

**Cause.** A regression of [the fix of stale reads](leaf-without-daemon-reads-stalled-hub.md). A lagging hub gets reads only after the others have been tried, and six silent hubs fill `MAX_CANDIDATE_COUNT` for their timeout of 5 s.

**Open.** No fix was tried, for lack of time. The earlier fix stays, since a stale answer is worse than a wait.
Ending the wait after 1 s should help, but would give stale answers again if a healthy hub takes longer to find.

**Test.** `a_read_in_a_partitioned_site_does_not_wait_for_the_silent_hubs` in crates/weir-sync/tests/protocol/landing/minority.rs is expected to fail.
