# The resolution of a conflict was refused as a revert in git

**Found by.** An independent tester (a model), whose random histories met it twice in about 45 conflicts.

**How it showed.** After a conflicted `land`, `merge` or `revert`, `weir commit` failed with "after a reset, rebase or revert in git", although git had
only run `status`. The other side had changed every path of a commit whose parents `.git` leaves out, and had put one of them back.

**Cause.** The check for a `git revert` with its own message ([git-false-merge-base.md](git-false-merge-base.md)) took every difference between the
index and the checked-out manifest for the user's. A pending merge stages the other side's changes there.

**Fix.** While a merge is pending, whether weir's or git's, the check compares each private commit with its parent instead, and skips those that
conclude the merge (`list_edits` in `weir-gitdir/src/reverts.rs`). A revert that `REVERT_HEAD` or its default message names is found as before.
That alone missed a [revert in the merge itself](git-revert-hidden-in-merge.md).

**Rejected.** No check during a merge: a `git merge` would hide an earlier revert. Recording the paths that weir staged: git's own merges would still
be refused.

**Outside a merge,** another tester (a model) met the refusal after staging the deletion of a new file with an addition to another, and after `git mv` of all files. An edit now counts only if
it undoes each path at least in one line, and a moved file is not deleted (`is_revert`). Test: `staged_edits_that_undo_only_some_of_an_abridged_commit_are_committed`. Staged edits that do
undo every path look the same as the revert, and need `weir commit --allow PATH`.

**Cost.** One comparison of trees for each private commit, when the index has changed during a merge. Not measured.

**Tests.** In `crates/weir/tests/e2e/git_directory/ancestry.rs`: `merge_that_undoes_an_abridged_commit_is_not_taken_for_a_git_revert`,
`pending_revert_that_undoes_an_abridged_commit_is_not_taken_for_a_git_revert`, and against the first rejected option
`git_revert_with_its_own_message_is_refused_after_a_git_merge`.
