# `origin/main` lacked a landed ancestor of a dropped commit

**Found by** an independent tester (a model), in 5 of 222 random runs. It was a regression from [another fix](push-follows-only-one-reset.md).

**How it showed.** On a scoped leaf, git dropped the last of three commits, and the others landed. After a reset to the first and a new commit, `origin/main` lacked the first.

**Cause.** The ancestors of a dropped commit stayed in `superseded-commits`, whose entries count as unlanded without a question to a hub.

**Fix.** They move to `.weir/rewound-ancestors`, which only shows that the tree made them.

**Test.** `origin_main_has_a_landed_ancestor_of_a_dropped_commit_on_a_scoped_leaf` in `crates/weir/tests/e2e/git_directory/fast_forwards.rs`.
