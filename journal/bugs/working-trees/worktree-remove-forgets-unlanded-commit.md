# `worktree remove` forgot an unlanded commit

**Found by** an independent tester (a model), as a lead.

**How it showed.** After a commit on `main` in a second tree and the removal of that tree, no `status` listed the commit and no `push` landed it. It stayed a fork.

**Cause.** The set of unlanded commits is in the tree's `.weir`.

**Fix.** The removal needs `--force` while the tree has such a commit.

**Rejected.** Handing the commit to the leaf: another agent's `push` would land work that its author may have given up.

**Cost.** A harness that discards such trees must pass `--force`.

**Test.** `tree_with_an_unlanded_commit_is_not_removed` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
