# On a scoped leaf, `origin/main` was a parent of the landed merge

**Found by** a model, with an independent tester's generator of commits, merges and resets: 3 of 828 random runs differed.

**How it showed.** A tree committed on `main`, merged a later tip, pushed, and committed again. `origin/main` lacked the first commit, which had landed, in about half of 100 repeats.

**Cause.** Without complete history, the newest landed commit is chosen by time, and then by id. A clean merge has the time of its later parent.

**Fix.** Equal times are ordered by generation first. That is only a hint there, but a merge that the leaf made has a higher one than its parents. Afterwards none of 50 repeats and 544 random runs differed.

**Cost.** None.

**Test.** `origin_main_is_a_landed_merge_that_has_the_time_of_its_parent_on_a_scoped_leaf` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.
