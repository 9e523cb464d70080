# Files that git hides were committed

**Found by.** The project lead (a model).

**How it showed.** After `git sparse-checkout set`, a landing deleted every other directory from `main`. An edit of a file marked `--skip-worktree`
was published.

**Cause.** weir followed only git's `HEAD`, and never read its index.

**Fix.** Each command reads the index if git has written it (`weir-gitdir/src/index_state.rs`). A flagged file counts as unchanged, and the flags are
kept in the directory's record and written into each new index. If a flagged entry differs from the checked-out commit, the version to commit is not
in the tree, so commands that would replace the index are refused.

**Rejected.** Refusing every commit in a sparse checkout. Honouring the flags without keeping them: the first commit replaces the index, and the
second would delete the files. Applying the sparse patterns in updates: a file that an update changes is written instead, which git accepts.

**Cost.** A command after a git command that wrote the index parses it and lists the commit's trees; without a daemon every command does. Not
measured.

**Test.** `sparse_checkout_commits_no_deletions_across_updates`, `edit_that_git_hides_is_committed_only_if_it_is_allowed` and
`staged_change_outside_a_sparse_checkout_is_not_dropped` in `crates/weir/tests/e2e/git_directory/index.rs`. `differential.rs` there compares commits
with `git add --all` after random git commands.

**Faults of the first fix,** which a second tester (a model) found: a pending merge dropped a flag for good, a flagged file that equalled its staged
version was refused, an absent one was listed as deleted, and an empty index stopped every commit. The last three tests of `index.rs` and
`staged_change_outside_a_sparse_checkout_is_not_dropped` show them.
