# A `merge main` before a revert hid the tree's reverted landing

**Found by** a tester (a model).

**How it showed.** A tree on `main` landed a library, committed again, merged `main` and landed. The library was reverted, and the tree's next commit landed without it.

**Cause.** The [chain of a tree's landings](commit-on-own-landing-ignores-revert.md) passed one clean merge, and only if exactly one parent was a landing manifest. A fast-forwarded tip, a second merge or a commit on the merge ended it.

**Fix.** The leader passes any number of clean merges, and a commit on one. Where neither parent is a landing manifest, it walks the mainline back from that landing to see which one was a tip. It applies after finalization at 0.7.0.

**Cost.** Not measured. That walk reads the tips between the merged one and the landing.

**A second case.** A clean merge of another branch, made while the tree is at its own landing, still ended the chain: the merge and its parents are the same for any tree at that tip, so no walk can find it.
The tree now records each clean merge that it makes. When one lands, it keeps its earlier landings beside the new one, and its next commit names them all.
A tester (a model) then found that a `weir merge main` that fast-forwards still ended the chain, so that the result depended on whether the tree had a commit. It is recorded too; only a checkout starts new work.

| Rejected on paper | Why |
|---|---|
| The merge names the landing | Two trees would no longer make the same merge |
| The request names it, and the leader writes it into the landing | A merge can land as a fast-forward, which has no manifest of the leader |

A commit names at most 32 landings, 32 bytes each. Past that it omits the oldest landings of merges, and keeps the one before them, which leads to the rest.
The merge itself still lands after the revert: it has no work of the tree, and the commits that it brings are checked by their own branches' rules.

**Tests.** `merge_that_fast_forwards_hides_no_earlier_landing`, `merges_of_fast_forwarded_tips_hide_no_earlier_landing`, `merge_of_a_task_into_the_trees_landing_hides_no_earlier_landing` and `landing_counts_after_more_landed_merges_than_a_commit_can_name`.
