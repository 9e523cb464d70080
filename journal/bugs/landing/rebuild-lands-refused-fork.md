# A rebuild landed the refused forks of a branch without a tip

**Found by** an independent tester (a model).

**How it showed.** A branch had a policy and no tip. After a restore or `cluster rebuild --force`, a fork that passed the policy by then landed without a request.

**Cause.** A new group began the adoption of every branch that awaited its first tip.

**Fix.** It does so only if the branch has no policy, or its adoption was unfinished.

**Test:** `test_rebuild_does_not_adopt_the_forks_of_a_branch_with_a_policy_and_no_tip` in weir-consensus.
