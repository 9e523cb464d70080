# A replay repeated a change that its start had reverted

**Found by** an independent tester (a model), partly as a regression of [an earlier fix](virtual-base-revives-reverted-change.md).

**How it showed.** A task had its own copy of a fix, and merged `main`, which had it too and then reverted it. With those two among three merge bases, a clean landing removed the fix after it had landed again.

**Cause.** A replay that starts at `main` applies the task's copy after the revert, although the task's merge had identified the two copies. It meets no repeated change, and so counted as certain.
The earlier fix also went on to that start when the right replay was uncertain.

**Fix.** If the first clean replay is uncertain, or the next clean one gives another version, the bases are merged like heads.

**Measured.** On 43,800 file merges of the tester's generator, which switches two lines between two or three values, clean results that differ from git's fell from 53 to 34. Such histories often have no single right result; those were not told apart.
In the tester's model, wrong results fell from 454 to 39 of 157,402. Always merging like heads left 31, so the rest is [open](bases-of-bases-lose-shared-change.md).

**Cost.** A second replay of each file on which the bases diverge. False conflicts among repeated lines rose from 1,206 to 1,209 of 57,600. In 144,000 such merges, 12 were clean and wrong, where an earlier version had 11. The counts of the 26,524 comparisons with git are unchanged.

**Test.** `a_virtual_base_does_not_repeat_a_change_that_a_base_has_merged_and_another_reverted` in crates/weir-history/tests/history/replay.rs.
