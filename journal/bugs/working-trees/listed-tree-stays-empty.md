# `worktree add --mount` beside `worktree list` gave an empty tree

**Found by** a tester (a model).

**How it showed.** In 17 of 40 such adds, the command exited 0 and the tree had no files. `status` saw no edit there, and `worktree remove` deleted the edits.

**Cause.** The tree was registered before it had its mount directory. A listing then opened and cached it as a plain tree, whose handle used the directory beneath the mount.

**Fix.** The mount directory comes first. A plain tree's handle also checks for one before each command, which costs one `stat`.

**The test found a second race,** in about half of its runs. A listing mounted a tree again between the unmount and the deletion of `worktree remove`, which then failed with `EBUSY`. The removal now holds the lock that opening the tree needs.

**Test.** `tree_that_is_listed_while_it_is_added_has_its_files` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
