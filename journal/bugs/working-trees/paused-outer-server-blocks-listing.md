# A paused server blocked `worktree list` if its tree contained another

**Found by** a tester (a model).

**Cause.** The listing avoided the paused tree's root, and looked the nested tree up through that mount.

**Fix.** A tree below a paused one counts as paused. Its state is behind that mount, so it is listed without a commit or a branch.

**Test.** `paused_server_does_not_block_the_listing_of_a_tree_in_its_mount` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
