# A branch cursor that a restore had lost was retryable for ever

**Found by** an independent tester (a model).

**How it showed.** After a restore, every hub answered a follower's cursor with `unavailable` while `main` moved on, so the follower never started again.

**Cause.** A hub took every unknown id for one in transit.

**Fix.** It confirms the tips. Each event was in a committed tip, so an id that is still absent gets `invalid_cursor`.

**Cost.** One request to the leader for an unknown cursor, and up to 5 s before the retryable error.

**Test:** `http::events::a_branch_cursor_that_the_confirmed_tips_lack_is_invalid`.
