# weir's advice landed a release branch on `main`

**Found by** an independent tester (a model).

**How it showed.** A push to the protected branch `release` conflicted, and weir said to run `weir land`, whose default target is `main`.

**Cause and fix.** That text, and three hints of `land`, omitted `--into`. They now name the branch, or say to repeat the same command.

**Test.** `advice_after_a_conflicting_push_lands_on_the_branch_of_the_commit` in `crates/weir/tests/e2e/unintended_landings/implied.rs`.
