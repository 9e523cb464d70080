# The first tree's mount hid the mounts of a sandbox

**Found by** an independent tester (a model).

**How it showed.** A leaf's first tree is a mounted one. It is unmounted, a tree with its own token is used, and the first tree is mounted again.
The sandbox goes on working, but `worktree remove` of it fails with `EBUSY`. Its record, its token and three dead mounts stay. Nothing is lost.

**Cause.** The daemon's view of the sandbox's tree is mounted in the leaf's `.weir/sandboxes`. The first tree binds `.weir` without its submounts, so those mounts are hidden:
no path leads to them, and they keep their mount point from being deleted.

**Fix.** Once it is mounted, the first tree's server detaches the hidden mounts, through the descriptor that it holds beneath its own. The daemon mounts the sandboxes' trees again, as it does after an unmount.

**Test.** `a_sandbox_is_removed_after_the_tree_that_holds_its_leaf_was_mounted_over_it` in `crates/weir/tests/e2e/identities.rs`.
