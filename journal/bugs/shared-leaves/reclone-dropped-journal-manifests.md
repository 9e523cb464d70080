# A reclone dropped the manifests that a tree's recovery needs

**Found by** a tester (a model).

**How it showed.** If the daemon was killed within 20 s of a reclone, `status` and `commit` failed until a hub answered.

**Cause.** The journal's unsynced transitions name the commits that the tree has left.

**Fix.** The reclone keeps them. It syncs the tree instead if the hubs may have lost one. Always syncing would lengthen the pause of the exchange.

Keeping them alone made `weir reclone` free nothing of the commits that a tree had left in those 20 s, which failed `reclone_frees_old_content_and_keeps_the_scope_edits_and_unpushed_commits`. So the command syncs each tree once, before the pause. An automatic reclone does not.

**Test.** `a_tree_recovers_without_a_hub_after_a_reclone_and_a_kill` in `crates/weir/tests/e2e/identities/isolation.rs`.
