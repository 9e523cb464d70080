# The bases of merge bases can lose a shared change

**Found by** the author of [an earlier fix](virtual-base-revives-reverted-change.md) (a model), by reading. The case was built later, in memory.

**How it shows.** Two merge bases share a change, so they are merged like heads. Of their own three bases, two added a line and one of those reverted it. One merge base deletes the line, and a head adds it again. The clean merge lacks it.

**Cause.** The bases of bases take the first clean replay even if it is uncertain, since that ends the recursion.

**Tried.** Merging those like heads too passes the test, but the recursion then reaches the root wherever agents keep making the same change. In a storm of 16 agents and 200 rounds, with one such change in each round,
a merge in the last round took 144 ms without it. That storm ended within the 240 s of the run; with it, it did not. One run each, on an overloaded machine. A larger fixed depth only moves the case down.

**Test** (expected to fail). `a_change_is_kept_if_two_levels_of_bases_each_repeat_a_change` in crates/weir-history/tests/history/replay.rs.

**Closed** by [a deeper recursion that ends in a conflict](../../design/uncertain-merge-bases.md).
