# A tree that was moved before a `reclone` could not be used

**Found by** two independent testers (models). `status`, `diff` and `commit` in it exited 4 on every repeat, until `weir wait ID` was run.

**Cause.** A moved or copied tree is registered by its first command, so `reclone` could not find it, and dropped its commit.

**Fix.** A command that fails because the tree's commit, or a parent of its pending merge, is not visible fetches that and runs again. The commit was pushed before the exchange.

**Cost.** None otherwise. A command that normally has no connection, such as `diff` without a daemon, opens one for this. The commit is only on the hubs, so one must answer. The first fix missed
the case in which the tree opens from its stat cache and the command itself reads the commit. The automatically merged
files of such a tree's pending merge stay in the tree, but `restore` cannot bring them back.

**Test.** `reclone::tree_that_was_moved_before_a_reclone_fetches_its_commit`. Without a daemon: `reclone::tree_that_was_moved_before_a_reclone_works_without_a_daemon`.
