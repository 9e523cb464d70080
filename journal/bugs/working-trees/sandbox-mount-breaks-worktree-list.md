# A tree that a sandbox had mounted made `worktree list` fail

**Found by** an independent tester (a model).

**How it showed.** The listing failed in every tree of the leaf, and did not name the mounted one.

**Cause.** It opens each tree, and the daemon refuses one that is mounted only in another namespace.

**Fix.** Such a tree's state is read from its journal. It has no cost.

**Test.** `tree_that_only_a_sandbox_has_mounted_is_listed`.
