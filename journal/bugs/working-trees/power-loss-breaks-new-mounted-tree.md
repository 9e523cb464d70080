# A power loss broke the `.git` of a new mounted tree

**Found by** an independent tester (a model). It was a regression.

**How it showed.** `.git/config` ended in zeros, so git and `weir commit` failed for good.

**Cause.** The setting `core.worktree` was appended after the new `.git` had been synced. ext4 made the new size durable before the data.

**Fix.** The file and its directories are synced before `.git` links to them.

**Cost.** Three more fsyncs for each new mounted tree. Not measured.

**Test.** `external_tools_show_that_a_new_git_config_and_a_pushed_commits_entry_are_synced` in `crates/weir/tests/e2e/working_tree/mounts.rs` checks the system call. It cuts no power.
