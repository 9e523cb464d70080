# A clean merge dropped an edit that equalled its virtual base

**Found by** a generator of histories that a model wrote.

**How it showed.** Two branches make one change, and one reverts it. Two tasks merge all three, the revert last, and so lack the change. One task then makes it again. The merge of the two tasks was clean, and lacked it.

**Cause.** The merge of the two bases has the change, since the revert cancels only one of its copies. Against that base, the task that had done nothing seemed to have reverted it.

**Fix.** A merge on a virtual base is compared with the heads' own edits, and the file conflicts if they contradict it. [The design entry](../../design/uncertain-merge-bases.md) has the rules that were tried, the cost, and what remains: 2 wrong merges of 668,500, where there were 14.

**Tests.** `edit_that_equals_the_virtual_base_is_not_dropped`, `merge_of_three_bases_keeps_a_change_that_was_repeated_and_reverted`, and for landings `edit_that_equals_the_virtual_base_conflicts_instead_of_being_dropped`.
