# After a power loss, `push` did not land an interrupted `commit --push`

**Found by** an independent tester (a model).

**How it showed.** The power failed while the command waited for the hubs. The tree had the commit, but `unlanded` was empty.

**Cause.** With `--push`, the commit's entry in that set was synced only if the landing failed.

**Fix.** It is synced before the wait.

**Cost.** One fsync of a directory for each pushed commit that is to land. The push runs meanwhile. Not measured.

**Open** between the commit's fsync and that one. Syncing [the marker](killed-commit-never-lands.md) first would close that gap, and was not built: it would put an fsync in front of every commit and its push.
`commit_whose_entry_a_power_loss_has_lost_is_unlanded` in `crates/weir/tests/e2e/known_issues/git.rs` is expected to fail.

**Test.** The same as for [a new mounted tree](power-loss-breaks-new-mounted-tree.md).
