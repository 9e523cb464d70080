# A virtual base lacked a change that one base had reverted and another kept

**Found by** an independent tester (a model).

**How it showed.** Task `a` added a line and reverted it, and task `b` added the same line. Two agents each merged `a`, `b` and a third task, which keeps the line. One deleted it and landed.
The other's landing was clean, and put the line back.

**Cause.** A [replay](../../design/merge-bases.md) that starts at `b` takes `a`'s addition for one that it has, and `a`'s revert then removes `b`'s line. A three-way merge sees only `a`'s net change.
So the virtual base lacked the line, and the side that kept it seemed to add it.

**Fix.** A replay is uncertain if an edit follows one that made a change that the version already had: of a hunk, a mode or a whole file. The bases are then merged like heads. Trying the next start first [was wrong](replay-repeats-reverted-change.md).
Testing only whether the whole edit left the version unchanged was rejected: it misses a commit that also changes other lines.

**Limit.** The [bases of bases](bases-of-bases-lose-shared-change.md) take an uncertain replay.

**Cost.** One more merge, for a file with such a change. The counts of the 26,524 comparisons with git in docs/reference/merging.md are unchanged.
Of 144,000 merges of repetitive text, 11 are wrong instead of 15, and 2,849 have a false conflict instead of 2,788. The earlier counts were not measured again.

**Test.** `a_change_of_two_bases_stays_in_the_virtual_base_if_only_one_reverts_it` in crates/weir-history/tests/history/replay.rs.
