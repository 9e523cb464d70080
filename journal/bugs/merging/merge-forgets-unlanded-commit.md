# A merge into another protected branch forgot an unlanded commit

**Found by** an independent tester (a model).

**How it showed.** A commit on `main` was merged into the protected `release` before it was pushed. `status` no longer listed it, and `push` reported success without landing it on `main`.

**Cause.** A commit on any protected branch replaced its parents in the tree's list of unlanded commits.

**Fix.** It replaces only a parent that is on its own branch, or is meant for the branch on which it lands.

**Cost.** One read of the parent's header.

**Test:** `unintended_landings::implied::a_commit_lands_on_its_branch_although_another_protected_branch_has_continued_it`.
