# A revert in git that was part of a merge removed other landings

**Found by** an independent tester (a model).

**How it showed.** After `git merge`, `git revert --no-commit` of the tip of `main` and `git commit --amend`, `weir commit --push` succeeded. It removed the files of
every landing that `.git` leaves out, and not only the reverted one's. `git revert --quit` in place of the amend leaves the same index.

**Cause.** Since [merge-refused-as-git-revert.md](merge-refused-as-git-revert.md), the check examined only private commits with one parent during a merge.

**Fix.** It examines the index again. A restored file is no evidence of a revert if the other side has introduced that version since the merge base
(`mark_merged_files` in `weir-gitdir/src/reverts.rs`).

**A sibling,** found by the author of the fix (a model). A task merged `main` in git and reverted its tip. The files were then those of the checked-out manifest, so nothing counted as
changed, and the landing removed the other landings. For a commit that only the merged side has, the index and the files are now also compared with that side (`read_merged_sides`).
Test: `git_revert_of_a_merged_landing_is_refused`.

**Rejected.** Ignoring each path at which the index equals the other side: a branch that forked earlier lacks the same files that the revert deletes.

**Three more.** A revert without its default message passed if it was part of the commit that concludes weir's revert or cherry-pick, if it undid a third parent's commit, or if one of
its files was put back afterwards. The record now has the paths that weir's pick staged, every parent is examined, and so is each private commit in the reflog since the tree last moved.
Tests: `git_revert_in_the_commit_that_ends_a_cherry_pick_is_refused`, `git_revert_of_the_third_parent_of_a_merge_is_refused` and `rest_of_a_committed_git_revert_is_refused_after_a_file_is_put_back`.

**Later fixes** cover [a revert with a file put back, a cherry-pick](git-takes-omitted-landings.md), and [an edit after a mixed reset](edit-after-mixed-reset.md).

**Cost.** During a merge, one comparison of trees for each parent and a listing of the merged tree. A resolution that itself changes every path of such a commit and restores one needs `weir commit --allow PATH`,
as outside a merge. Not measured.

**Test:** `git_revert_in_a_merge_commit_or_in_the_index_of_a_merge_is_refused` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
