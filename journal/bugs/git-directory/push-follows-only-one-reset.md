# `push` landed the wrong commits after several moves in git

**Found by** an independent tester (a model).

**How it showed.** After two resets `push` landed a dropped commit, and so it did after an amend and a rename of the branch or an expiry of its reflog. It skipped kept commits after a reset that was undone, or that undid a merge. The `weir close` in its notice cancelled the kept commits too.

**Cause.** [The first fix](push-lands-rewound-commit.md) used the target of one reflog entry, restored a commit only at `HEAD`, and required equal authors, although a clean merge has the author `weir`.

**Fix.** The end of a series of entries decides, and each command examines the dropped commits again. A renamed reflog is followed, and an empty one is replaced by a comparison with the ref that weir wrote. `.weir/superseded-commits` shows which ancestors the tree made. The notice suggests no command.

**Open** if git deletes or replaces the branch before weir has followed. Its reflog is then gone. Cancelling on every deletion was rejected on paper: `git branch -m task` must keep the commit, and weir deletes branches too.

**Cost.** A tree with a dropped commit reads that branch's reflog in each command. Not measured.

**Test.** `push_lands_the_commits_that_main_has_after_several_moves` and `push_lands_the_commit_that_main_keeps_after_git_has_undone_a_merge` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`. `push_lands_no_commit_that_git_has_dropped_and_removed_from_the_reflog` in `known_issues/git.rs` is expected to fail.

**A new commit** at first cleared `superseded-commits`, so a later reset to a dropped merge's parent landed nothing, as a tester (a model) found. The ancestors of dropped commits now stay.
Test: `push_lands_the_parent_of_a_dropped_merge_to_which_git_returns_after_another_commit`.
