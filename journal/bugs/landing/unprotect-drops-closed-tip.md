# Protecting a branch again dropped a tip that had been closed

**Found by** an independent tester (a model).

**How it showed.** A commit was closed, and then landed as a fast-forward. After `branch unprotect` and `branch protect` the branch had no tip, and the next landing lacked its earlier ones.

**Cause.** An unprotected branch has no record of its tip, and no open head contained this one.

**Fix.** Before the protection ends, the leader gives such a tip the empty child `Reopen the tip ID`. A restoring manifest would not do, since the leader closes that of a landed commit.

**Cost.** `branch unprotect` compares the tip with the open heads. Not measured.

**Test:** `first_tip::a_closed_tip_stays_in_its_branch_when_that_is_protected_again` in weir-landing.
