# A deleted line that returned between two edits was not seen as a revert

**Found by** an independent tester (a model).

**How it showed.** A task deleted a line, others edited both neighbours, and the line was put back. The task's next commit landed without the deletion.

**Cause.** An insertion [counted only at an edge](later-edit-hides-revert.md) of the later edit, so that a `pass` in a new function would not.

**Fix.** It also counts inside an edit that covers the lines on both sides of the deletion, since the line's position may be anywhere there.

**Cost.** A commit that inserts exactly the deleted text into such a region, by coincidence, makes the task merge the tip before it lands again.

**Test:** `deleted_line_that_returns_between_two_edits_is_a_revert`.
