# A backlog of large merges delays other landings (open)

**Found by** a tester (a model), as a lead: 400 large merges delayed another landing by 15 to 22 s.

**Cause.** A landing [counts 20 ms](fairness.md) against its client's allowance, whatever its merge costs. On the leader, each landing into a busy branch needs one of 32 jobs, which start in order of arrival.

**Not fixed.** Every answer is right, and the wait ends with the backlog.

| Option | Outcome |
|---|---|
| Newest first during a backlog | Built, and dropped: [it starves the oldest](landing-queue.md). The test below still failed |
| Turns between tokens | Not built. A fleet often shares one token, and the leader does not learn a request's client |
| A first attempt with a budget, and a queue of its own for the merges that exceed it | Not built. The limit of 128 waiting merges would no longer count those, so each landing of a busy large file would outdate the whole backlog's merges |

**Test.** `small_landing_overtakes_a_backlog_of_large_merges` in weir-landing is expected to fail.
