# `push` landed nothing after `git branch -M main`

**Found by** an independent tester (a model).

**How it showed.** git showed `main` at a task's commit. `status` listed nothing, and `push` succeeded without a landing.

**Cause.** Only a reflog entry that changed the branch's commit counted as a move. A rename or a copy brings the task's reflog along, with an entry that changes nothing.

**Fix.** Those two kinds of entry count too. It has no cost.

**Test.** `push_lands_a_task_that_git_has_renamed_or_copied_to_main`.
