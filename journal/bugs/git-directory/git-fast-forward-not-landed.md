# `weir push` landed nothing after git had fast-forwarded `main`

**Found by** an independent tester (a model).

**How it showed.** After `git switch main && git merge TASK`, `weir commit` found nothing, and `weir push` succeeded without a landing.

**Cause.** Only weir's own commits entered the tree's set of unlanded commits.

**Fix.** `status` and `push` also take the checked-out commit, if it is from another branch, git's `HEAD` is on a protected branch, and that branch's reflog shows that git moved it there.
Nothing is stored until a push, so a reset cancels it.

**Rejected.** The tree's position alone: a detached `HEAD`, or a new branch that someone protects later, gives the same one.

**Cost.** Once git has moved any branch in a tree, `push` opens that tree, and so waits for a running checkout.

**Tests.** `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.

**A fault of the first fix,** found by a tester (a model): a push that timed out had stored the commit, so a reset no longer cancelled it. It is now never stored.
