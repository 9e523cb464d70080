# Tests took a preferred hub for a pinned one

**Found by** CI, in one run.

**How it showed.** `former_members::hub_that_stops_while_it_drains_the_last_copy_of_a_push_is_not_removed` timed out while it waited for hub-2 to drain.

**Failed attempts.** 540 plain repeats, on a disk and on tmpfs, all passed. The first guess was that the removal's lock had timed out after a change of leader, but no run needed a second for it.

**Cause.** The test needs a push that only hub-1 and hub-2 hold, and cloned its leaf with `--hub hub-1`. A leaf leaves its preferred hub after 200 ms of silence, and any two others then acknowledge the push.
hub-2 had nothing to drain, so its removal rightly succeeded at once. Pauses of 0.6 s at six points showed it: one of hub-1 during the push gave the same failure in 10 of 35 runs, and the others in none of 25.
CI's log does not name the acknowledging hubs, so this is the only cause found, not a proven one.

**Fix.** The leaf's configuration lists only hub-1. With the same pause, 30 of 30 runs pass, all acknowledged by hub-1 and hub-2.
`wait_lasts_until_the_pushes_of_a_removed_hub_have_a_second_copy` and the tests in `removals` made the same assumption. No assertion, limit or load changed.

**Cost.** None: the product was right.
