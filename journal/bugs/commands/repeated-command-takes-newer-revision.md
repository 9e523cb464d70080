# A repeated `revert` or `merge` took a newer revision

**Found by** an independent tester (a model).

**How it showed.** `revert main --push` ended with exit status 4. Another agent landed, the first ran `merge main` and repeated its command, which
reverted the other agent's landing. Likewise a repeated `merge task --push` merged and landed a commit that `task` had gained meanwhile.

**Cause.** The record of a revert counted only while `HEAD` was the attempt's start or its commit, and was otherwise replaced without a word. The record of a merge
had no targets. `close` and `commit` had the first fault too, and a stale record of one merge reported the conflicts of another as its own.

**Fix.** The record has every target and the resulting commit. A repeat returns that commit if the tree is still on its branch, and contains it or is to
land it. A pending merge counts only if its parents are the recorded ones.

Two histories send the same command for opposite reasons: a retry, and a new `revert HEAD` or `merge main` long after an attempt that nobody retried. If the tree
has committed or changed branch and the revision means another commit, the command fails once and names the first choice.

| Rejected | Why |
|---|---|
| Always return the first commit | A forgotten record makes a later `merge main` succeed without merging |
| Let the next commit delete the record | The retry of `revert main` would again undo another agent's landing |

**Cost.** A merge now fsyncs a directory twice, and each committing command rewrites one symlink; neither was measured. Older records are still read.

**Tests** in `crates/weir/tests/e2e/retries.rs`: `retried_revert_returns_its_commit_after_the_tree_and_the_branch_have_moved`,
`revert_that_may_be_a_retry_or_a_new_command_fails_once`, `retried_merge_takes_the_heads_of_the_first_attempt`,
`retried_merge_does_not_report_the_conflicts_of_another_merge`, `retried_close_and_commit_are_recognized_after_the_tree_has_moved`.
