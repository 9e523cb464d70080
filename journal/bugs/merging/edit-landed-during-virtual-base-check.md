# A landing with two bases dropped an edit that landed during its job

**Found by** a tester (a model).

**How it showed.** In the history of [an earlier bug](edit-that-equals-virtual-base.md), the idle task and the edit landed at once. Both succeeded, and the tip lacked the edit in 11 of 12 rounds.

**Cause.** Only the job that prepares a merge verifies its virtual base, and only for files on which its tip and the source differ. The sequencer merged again with a later tip, and took a file without a recorded contradiction as verified.

**Fix.** The landing returns to a job if the tip has changed a file on which the bases differ, and which the source changes in either merge. It reserves those paths, as a large merge does. Any change to the set of bases needs a new job too.
Reserving every path on which the bases differ was rejected, since it would block landings that the source does not touch.

**Cost.** One more job for such a landing, during which later merges that change those files wait. Not timed. A landing with one base does no more work.

**Test.** `edit_that_lands_while_a_merge_on_a_virtual_base_is_prepared_is_not_dropped`.
