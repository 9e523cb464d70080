# A much later `revert` or `merge` returned the commit of an interrupted one

**Found by** an independent tester (a model). It was a regression from [another fix](repeated-command-takes-newer-revision.md).

**How it showed.** `revert HEAD --push` timed out and was not repeated. After the next task had landed, the same command reverted nothing, and succeeded with the old id. `merge main --push` did likewise.

**Cause.** Only the checked-out manifest was examined for a further commit, so a landing, a merge or a cherry-pick hid all of them.

**Fix.** Each commit and each `land` marks the tree's earlier records. A marked command whose revision means another commit ends once with `invalid_state`.
At first a `land` of the interrupted command's own commit marked nothing, as a tester (a model) found (`revert_does_not_return_an_earlier_commit_that_land_has_completed`).

**Rejected on paper.** Searching the history for the author's commits: merges and cherry-picks have other authors, and a scoped leaf lacks the history.

**Cost.** Each commit lists `.weir`. Not measured. A true retry after a further merge commit now fails once too.

**Tests.** `revert_after_further_work_does_not_return_an_earlier_commit` and `merge_after_another_merge_does_not_return_an_earlier_commit` in `crates/weir/tests/e2e/retries.rs`.
