# One deferred write blocked the deferred landings of every branch

**Found by** an independent tester (a model), on the real programs. With two of five hubs down, a deferred write became visible on a branch that was no longer protected. No later deferred write to `main` landed, although other landings did.

**Cause.** Before any landing into an unprotected branch, the leader caught up with all hubs but one, in order to choose the first tip. And a hub's loop over its deferred writes started again at the first error.

**Fix.** A delayed landing skips that catch-up, since it is refused there whatever the heads are. An error now holds back only the later writes of its own branch.

**Safety.** If the branch becomes protected before the request runs, the request that protected it has caught up. A new leader's adoption still holds back delayed landings.

**Cost.** None is known.

**Tests.** `delayed_landing_into_an_unprotected_branch_is_refused_while_two_hubs_are_down` in weir-sync failed without the first change. `a_deferred_write_to_an_unprotected_branch_blocks_no_other_while_two_hubs_are_down`
in the e2e tests is the tester's case, which either change would pass; the second has no test of its own.
