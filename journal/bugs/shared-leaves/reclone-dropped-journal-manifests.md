# A reclone dropped the manifests that a tree's recovery needs

**Found by** a tester (a model).

**How it showed.** If the daemon was killed within 20 s of a reclone, `status` and `commit` failed until a hub answered.

**Cause.** The journal's unsynced transitions name the commits that the tree has left.

**Fix.** The reclone keeps them. It syncs the tree instead if the hubs may have lost one. Always syncing would lengthen the pause of the exchange.

**Test.** `a_tree_recovers_without_a_hub_after_a_reclone_and_a_kill` in `crates/weir/tests/e2e/identities/isolation.rs`.
