# A fork point with a future time stayed git's `main`

**Found by** an independent tester (a model).

**How it showed.** After `weir merge main`, `git diff main` included others' landings.

**Cause.** The fork point with the latest time became `main`.

**Fix.** They are ordered by generation first.

**Cost.** None.

**Test.** `merge_moves_main_past_a_fork_point_whose_time_is_in_the_future` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.

**That broke scoped leaves,** as a developer (a model) found with a tester's generator: `main` was wrong after a merge in 3 of 63 runs. A tip whose parents the leaf lacks has a low generation there. Such a leaf
orders by time again, and then moves `main` to its newest known descendant. Test: `merge_moves_main_to_a_tip_whose_history_a_scoped_leaf_lacks`.
