# A commit on `main` that survived a kill never landed

**Found by** an independent tester (a model).

**How it showed.** The daemon was killed during `weir commit`. The commit was recovered and checked out, but `status` listed nothing in `unlanded`, and `weir push` left it a fork.

**Cause.** A command added its commit to the unlanded set only after the commit was durable. The same held for merges, reverts and cherry-picks.

**Fix.** `.weir/running-commit` names the commit from before it is stored until the command ends. The first command of a later process records it, if the tree is at that commit.

**Rejected.** Adding it to the set first: a hub can get a commit that the tree's recovery undoes, and `push` would land that.

**Cost.** One symlink for each commit, which [was synced only later](../working-trees/power-loss-forgets-unlanded-commit.md). A killed merge whose result another agent had made may still need the same command again, or `weir land`.

**Test.** `commit_that_survives_a_kill_of_the_daemon_is_unlanded` in `crates/weir/tests/e2e/unintended_landings/implied.rs`.
