# `checkout` said both that `push` lands a commit and that it does not

**Found by** an independent tester (a model), when leaving a commit that git had dropped.

**Cause.** The unlanded commits were listed first, and following git then removed that one.

**Fix.** git is followed first.

**Test.** `checkout_does_not_say_that_push_lands_a_dropped_commit` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.
