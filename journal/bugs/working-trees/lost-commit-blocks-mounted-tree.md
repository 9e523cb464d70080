# A mounted tree could not leave a commit that its store had lost

**Found by** the author of [the fix for plain trees](lost-commit-blocks-forced-checkout.md) (a model).

**How it showed.** `weir checkout main --force` failed.

**Cause.** The server still lists the committed files, but cannot give the size of one whose content is gone, so it can be neither moved nor deleted through the mount. `.weir` is also another file system.

**Fix.** Those files are found in the server's listing, copied if a cache still has them, and removed by an update request. A notice names each that could not be read. The other files that differ are copied to `.weir/lost-ID` and deleted.

**Cost.** None for other checkouts. The server's protocol is unchanged.

**Test.** `forced_checkout_of_a_mounted_tree_leaves_a_lost_commit` in `crates/weir/tests/e2e/working_tree/mounts.rs`.
