# A commit landed without the reverted commit on which it built

**Found by** a tester (a model).

**How it showed.** A tree on `main` ran `commit --land`, which landed as a merge and moved the tree there. Someone reverted it. The tree's next commit landed alone, with status 0.

**Cause.** A commit could only say that it continues its parent, and never did so for a landing manifest.

**Fix.** A tree remembers its last landing, and the commits at which that left it. Its next commits on that branch name the landing in the extension `continued-landing`. The leader follows the chain, from each landing to its source, and checks each one for reverts. It applies after finalization at 0.7.0.

Reusing the flag `continues` was rejected on paper: after `already_landed` the tree is at a later tip, which is another agent's work.

**Cost.** About 50 bytes in such a commit, and one symlink for each landing. The check is linear in the landings that a tree has made on the branch since it last checked out another tip, as it is for a task. A clean merge has no extension, since it is the same on every leaf; the chain [follows its parent that was no tip](merge-hides-reverted-landing.md).

**Test.** `e2e/landing_rules/own_landings.rs`, and `landing_by_push_counts_after_a_later_one_has_moved_the_tree`.
