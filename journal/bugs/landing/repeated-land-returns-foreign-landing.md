# A repeated `land` returned another agent's landing

**Found by** the project lead (a model).

**How it showed.** `land` was killed twice before it printed, and another agent landed in between. The third run returned that agent's id, so `weir revert` of it undid the wrong work.

**Cause.** `land` kept no record. Its second run checked out the current tip, and the third took that for its source.

**Fix.** It records its source. If the checked-out commit is in the branch already, a repeat asks about the recorded source. Any other commit is new work and is landed as such.
A refusal deletes the record, so that no later `land` takes along a source that its agent has given up.

Leaving the tree at its own landing was rejected: a `checkout main` between the attempts has the same effect as the second run.

**Cost.** One symlink for each `land`, and one fsync of a directory if the source had landed before. Not measured.

**Test:** `retries::retried_land_returns_the_landing_of_its_own_source`.
