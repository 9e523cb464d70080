# An abort left parts of a merge behind

**Found by.** Three independent testers (models).

**How it showed.** `merge --abort` kept the other side's version of a binary or deleted file that `restore --from` had taken, and undid a `checkout
--new-branch` made during the merge. `git reset --hard` did not abort a conflicted cherry-pick.

**Cause.** The abort reset only the paths that the merge had written, and returned to the branch from before it. A pick has one parent, so git got no
`MERGE_HEAD` whose removal weir could notice.

**Fix.** The abort also resets conflicted paths, so a merge now refuses uncommitted work at them, which it had taken for a resolution. A new branch
also becomes the abort's. A pending pick is staged, with `HEAD` as its `MERGE_HEAD`. Staged files get stat data, without which `git merge --abort`
failed until `git status` had run.

**Rejected.** `CHERRY_PICK_HEAD`: the pending state does not hold the picked commit, and `git merge --abort` would not end it.

**Cost.** An update of `.git` during a merge hashes the merged files. Not measured.

**Test.** `abort_resets_a_conflict_that_kept_our_version`, `abort_keeps_a_branch_that_was_chosen_during_the_merge` and
`git_aborts_a_pending_cherry_pick` in `crates/weir/tests/e2e/git_directory/index.rs`.
