# A source was open after `already_landed`

**Found by** two independent testers (models), once each under load.

**How it showed.** After `already_landed` and a confirmed pull, the source was still an open head.

**Cause.** There were three, each of which a test reproduces. Which of them the testers saw is not known.

1. Concurrent requests share one landing, and all but the first got `already_landed` at its commit, up to 0.1 s before the closing.
2. The leader waited until a majority showed the closing manifest, which need not include the client's hub.
3. Any queued request for the source's own branch made that count as protected. If the request was refused, the source stayed open until the next leader.

**Fix.** The other requests enter the queue again. The answer names the closing manifest, and the client's hub holds it until that is visible. A source whose branch is undecided stays in the backlog.

**Cost.** One more wire message. A hub that lacks the manifest for 5 s answers with a retryable error, and so does the leader while the source's branch is undecided.

**Test:** `request_that_shares_a_landing_is_answered_once_the_source_is_closed` and `hub_answers_already_landed_only_once_it_shows_the_source_as_closed` in weir-sync;
`source_is_closed_although_a_refused_request_named_its_branch_meanwhile` in weir-landing.
