# `weir land` on a scoped leaf overrode the leader's conflict

**Found by** a tester (a model).

**How it showed.** In the history of [an earlier bug](edit-that-equals-virtual-base.md), a leaf of depth 1 landed the idle task after the edit. It succeeded, and the tip lacked the edit in 8 of 8 rounds.

**Cause.** The leader reported a conflict, so `land` merged the tip locally. The leaf had only the merge bases, so it did not verify their virtual base. Its merge was clean, and `land` landed that.

**Fix.** With several bases, `land` first fetches the commits that only one side has, in at most four requests of growing depth.

**Still open.** `weir merge` on a scoped leaf does not fetch them, and a leaf of 0.6.0 has no such check. Either can make the clean merge and land it. `merge_on_a_scoped_leaf_keeps_an_edit_that_equals_the_virtual_base` is an expected failure.

**Cost.** Those fetches, only after a conflict with several bases. Not timed.

**Test.** `scoped_leaf_keeps_the_conflict_that_the_leader_found_in_a_virtual_base`.
