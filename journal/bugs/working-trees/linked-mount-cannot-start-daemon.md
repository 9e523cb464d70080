# A linked mounted tree could not start the daemon

**Found by** an independent tester (a model), with random checkouts, kills and unmounts in two mounted trees of one leaf.

**How it showed.** The leaf's first tree was mounted again, and later the daemon stopped. Each uncached read in the other tree then failed with `EIO` after 30 s, until a command started a daemon.

**Cause.** The server took the leaf's path from its descriptor of the leaf's `.weir`. That is a bind mount in a mounted first tree, and the kernel reports `/` for the root of a detached mount.

**Fix.** A descriptor without a path gives way to the path at which it was opened.

**Rejected.** Using only that path: the descriptor follows a leaf that is renamed.

**Test.** `a_read_in_a_linked_tree_starts_a_daemon_after_the_first_tree_was_mounted_again` in `crates/weir/tests/e2e/working_tree/mounts.rs`.
