# git's conflicts and half-finished rebases were committed

**Found by.** An independent tester (a model).

**How it showed.** After a conflict of `git merge` or `git stash pop`, `weir commit --push` landed the markers.

**Cause.** The index's stages and git's state directories were never read.

**Fix.** An unmerged entry blocks the commit while its file has markers or is as git left it. A stopped `rebase`, `am` or sequence of picks blocks it
too. Every command that would replace the index, and so forget the state, has the same check.

**Rejected.** Requiring `git add`: removing the markers resolves a conflict of weir, and worked for these before.

**Cost.** Those commands fail in states in which they succeeded.

**Test.** `conflict_of_any_git_command_blocks_a_commit_until_it_is_resolved` and `stopped_rebase_is_neither_committed_nor_landed` in
`crates/weir/tests/e2e/git_directory/index.rs`.

**A gap that a second tester (a model) found.** A mixed `git reset` ended a pending pick or merge and left its markers to be committed. A path that
has had a conflict is now checked for new markers until the tree moves. Test: `markers_are_not_committed_after_git_has_forgotten_their_conflict`.
