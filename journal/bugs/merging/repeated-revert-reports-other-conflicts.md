# A repeated `revert` reported the conflicts of another

**Found by** an independent tester (a model).

**How it showed.** While the revert of A had conflicts, `revert B` was interrupted. Its repeat reported A's conflicts as its own, so the user resolved them, and B was never reverted.

**Cause.** A command that found its record took any pending revert or cherry-pick for its result.

**Fix.** The pending pick's description has its target, which must be the record's. Refusing before the record is written would not do: a record also remains if an interrupted pick is aborted.

**Cost.** One field in a state file.

**Test:** `retries::retried_revert_does_not_report_the_conflicts_of_another_revert`.
