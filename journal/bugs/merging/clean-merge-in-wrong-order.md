# Merges of repetitive text were clean and wrong

**Found by** the authors (models): 3 of 57,600 generated merges, as many as git's.

**How it showed.** The result had both sides' lines, in the wrong order.

**Cause.** In each case the other side's change lay within a run of equal lines, and this side had changed that run. A diff must guess which copies are the old ones, and the guess decided the order.

**Partial fix.** Such a merge conflicts. An insertion or a deletion counts at every position at which it gives the same text, and two hunks are one if only such a run separates them. Virtual bases and `merge=union` are
unchanged, so recorded merges replay as before.

| Rule | Wrong | False conflicts, of 57,600 |
|---|---|---|
| None | 3 | 1,125 |
| Insertions and deletions at every position | 1 | 1,177 |
| Also any gap that continues into a hunk | 0 | 4,097 |
| **Instead, join hunks across a run** | 0 | 1,180 |

git has 1,963. The rules were derived from these three cases, so the 0 is no independent measurement. **On 86,400 further merges, 15 were still wrong** (git: 20), so a further rule was needed. Those 15 were
not examined, and the old rule was not run on them. `change_inside_a_block_*` are two constructed cases.

**Undone** (30d887b7): joining hunks if the lines between them occur again within 64 lines inside them. It settled one constructed case. On 96,000 generated merges it changed nothing: 4 were wrong and
1,881 conflicted, with it and without. A tester (a model) then found that it added 3 false conflicts to 4,000 merges of real files.

**The further rule, undone and then restored** (the commit "Report a conflict where the other side repeats a change's context"). The first two columns are from 1,000,000 generated merges on their true bases. The last is from 6,399 merges
of three successive versions of a file of this repository.

| A conflict also if | Wrong | Conflicts | Real conflicts |
|---|---|---|---|
| The present rules | 41 | 8,425 | 2,567 |
| The other hunk has a copy of all lines up to the change | 31 | 10,285 | 2,567 |
| Within 4 lines of its hunk, the other side repeats the change's context, and the 1 or 2 lines between them | 15 | 12,443 | 2,567 |

The last rule settled both constructed cases, and on 2,000,000 new merges it left 27 wrong of 102. But it failed the test that weir conflicts no more often than git, with 14 conflicts against 9 in 1,440 merges.

It was restored, because a conflict is no wrong answer. The condition was that it adds at most one conflict to 100 merges of a real history:

| Merges | Wrong, before; after | Conflicts that git does not have, or false ones, before; after |
|---|---|---|
| Flask, 1,734 | | 0 with no rule for repeated lines; 3 |
| pytest, 4,730 | | 0 with no such rule; 15 |
| Generated, 144,000 (git: 23 and 4,757) | 11; 3 | 2,722; 3,328 |

Two of the three wrong merges were examined, and are the case below that has no fix. The third is wrong only on a virtual base, and was not.
The test now allows one more conflict in 200 merges than git has, and still no wrong result. The rule applies from the upgrade, without finalization, since a conflict stores nothing.

Some wrong merges have no fix. If one side adds `r` before the `r` of `a r b` and the other after it, both have `a r r b`. Those are the inputs of one change that both sides made, which must merge cleanly.
`different_insertions_that_give_equal_texts_are_one_change` has that case.

No rule can be exact: a commit records texts and not edits, and an author who deletes a block and writes
the same lines elsewhere leaves the same texts as one who does not.

**Cost.** Those 55 further conflicts, and 2 in the 26,524 merges that are compared with git. That test has a new class of differences for them.

**Test:** `changes_whose_order_a_diff_must_guess_are_a_conflict` in `crates/weir-history/tests/history/repetitive_text.rs`.
