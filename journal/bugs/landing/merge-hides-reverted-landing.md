# A `merge main` before a revert hid the tree's reverted landing

**Found by** a tester (a model).

**How it showed.** A tree on `main` landed a library, committed again, merged `main` and landed. The library was reverted, and the tree's next commit landed without it.

**Cause.** The [chain of a tree's landings](commit-on-own-landing-ignores-revert.md) passed one clean merge, and only if exactly one parent was a landing manifest. A fast-forwarded tip, a second merge or a commit on the merge ended it.

**Fix.** The leader passes any number of clean merges, and a commit on one. Where neither parent is a landing manifest, it walks the mainline back from that landing to see which one was a tip. It applies after finalization at 0.7.0.

**Cost.** Not measured. That walk reads the tips between the merged one and the landing.

**Open.** A clean merge of another branch, made while the tree is at its own landing, still ends the chain: the merge and its parents are the same for any tree at that tip. The tree's next commit would have to name both landings. That was not built.

**Test.** `merges_of_fast_forwarded_tips_hide_no_earlier_landing`. `merge_of_a_task_into_the_trees_landing_hides_no_earlier_landing` is the expected failure.
