# Protecting a branch again hid its former tip

**Found by** an independent tester (a model).

**How it showed.** A branch had a landing as its tip, and a newer fork that conflicted with it. After `branch unprotect` and `branch protect` the fork was the tip.
No list showed the landing, and the next leader closed it.

**Cause.** A landing manifest of the current epoch that is off the mainline is taken for an uncommitted proposal. But a new protection starts the mainline again within the epoch.

**Fix.** Before a branch that was unprotected gets its first tip, the leader gives each such head that the tip lacks the child `Restore the fork ID`. That is an ordinary
head, which the adoption lands or leaves as a fork. Recording the start of each protection in the branch's record was rejected: a manifest names only its term, which may
span several protections.

**Failed attempt** (828a7864). The child was added during the adoption, to any landing manifest that did not land. A new leader repeats an unfinished adoption, and so
made forks of its predecessor's uncommitted proposals. The simulator reported that in 12 of 50,000 new seeds, such as 920045485. Its check is unchanged.

**Cost.** One empty commit, also if the former tip lands cleanly. A list shows that child, and not the landing's own id.

**Tests** in weir-landing's `first_tip.rs`: `a_former_tip_that_conflicts_with_the_first_tip_of_a_new_protection_stays_a_fork`, and for the failed attempt
`an_uncommitted_landing_that_conflicts_in_a_repeated_adoption_becomes_no_fork`.
