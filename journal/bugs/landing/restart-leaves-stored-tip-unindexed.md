# A restart left a stored tip out of the mainline index

**Found by** the simulator: seed 900039426 of `following` at 5ff95518, one of the first 45,000 new seeds. A head that had landed with a source was still open 60 s after the last fault.

**Cause.** A hub indexes a tip when it has stored its record, and at a start indexed only the tips that it shows. One that crashed between the two never indexed that tip, until the branch's next landing.
As the next leader, its search for open heads waits for the index of every protected branch, so an idle branch stopped that search for `main` too.

**Fix.** A start indexes the stored tips as well. It costs one more listing of metadata.

**Test.** `hub_indexes_a_tip_that_it_had_stored_and_not_shown_before_a_restart`. The seed passes on 5ff95518 with this change.
