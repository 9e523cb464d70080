# The links to a store were committed

**Found by** an independent tester (a model), in the protection against `git clean` for repositories that weir did not make.

With `HOME` or `XDG_STATE_HOME` inside the tree, the commit after an unpushed one took the hard links to the store's log.

**Cause.** Nothing excluded `weir/unpushed` from commits.

**Fix.** That directory has a `.gitignore` that ignores all of it. `git clean -ffdx` deletes it there along with `.weir`, which the README lists with the other unusable state directories.

**Cost.** None.

**Test.** `links_in_a_state_directory_inside_the_tree_are_not_committed` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
