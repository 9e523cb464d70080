# A forced checkout kept the new files of a git merge

**Found by** an independent tester (a model).

**How it showed.** After `git merge` and `weir checkout main --force`, the next task landed the other side's new files.

**Cause.** They were untracked for weir, and the index that tracked them was replaced.

**Fix.** A forced checkout deletes the files that git's index adds and that its `HEAD` or `MERGE_HEAD` has. A file that is only staged stays, since it has no commit, and so does one that `.weirignore` matches.

**Cost.** If the index adds files, it lists those commits' trees.

**Test.** `forced_checkout_deletes_the_new_files_of_a_git_merge_and_a_private_commit` in `crates/weir/tests/e2e/git_directory/index.rs`.

**A conflicted cherry-pick, rebase, revert or squash** left its new files too, as a tester (a model) found. Their commits are now read as well. `AUTO_MERGE` was rejected, since after `git stash pop` it has the user's
own new files. Test: `forced_checkout_deletes_the_new_files_of_a_conflicted_git_command`.
