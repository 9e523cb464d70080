# Protecting a branch again hid its former tip

**Found by** an independent tester (a model).

**How it showed.** A branch had a landing as its tip, and a newer fork that conflicted with it. After `branch unprotect` and `branch protect` the fork was the tip.
No list showed the landing, and the next leader closed it.

**Cause.** A landing manifest of the current epoch that is off the mainline is taken for an uncommitted proposal. But a new protection starts the mainline again within the epoch.

**Fix.** If such a head does not land when its branch becomes protected, the leader gives it the child `Restore the fork ID`, which is an ordinary fork. The adoption of the
branch's heads ends only once that child is visible on the leader, and no leader closes a proposal during an adoption. Recording the start of each protection in the branch's record
was rejected: a manifest names only its term, which may span several protections.

**Cost.** One manifest. An uncommitted proposal that conflicts during a repeated adoption becomes a fork too.

**Test:** `first_tip::a_former_tip_that_conflicts_with_the_first_tip_of_a_new_protection_stays_a_fork` in weir-landing.
