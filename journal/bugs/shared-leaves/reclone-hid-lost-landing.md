# After a reclone and a restore, a tree hid its lost landing

**Found by** a tester (a model).

**How it showed.** `status` was clean and `push` exited with 0, while `main` lacked the tree's landed change.

**Cause.** The check of the tree's log of landings skipped each commit that the store no longer had.

**Fix.** It asks the hubs about those, newest first. `push` fetches and lands one that a hub has, and otherwise fails once with `history_missing`. Keeping every landed commit through reclones was rejected: the store would never shrink.

**Test.** `a_tree_reports_a_lost_landing_whose_commit_a_reclone_has_dropped` in `crates/weir/tests/e2e/identities/accounting.rs`.
