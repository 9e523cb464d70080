# A command in a removed tree used the leaf's first tree

**Found by** an independent tester (a model), before a release had the background removal.

**How it showed.** A shell stayed in a plain tree of 30,000 files while `worktree remove` removed it. `weir checkout main --force` in that shell discarded an uncommitted edit of the leaf's first tree.

**Cause.** The removal renames the tree into the leaf's `.weir/removed-trees`, and the shell's current directory moves with it. Once the tree's own `.weir` was deleted, the nearest one was the leaf's.

**Fix.** No directory below `.weir/removed-trees` belongs to a working tree. git already stopped at the guard in the leaf's `.weir`.

**Rejected.** Deleting the tree's `.weir` last: its root directory still outlasts it.

**Test.** `command_in_a_partly_deleted_tree_does_not_use_the_first_tree` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
