# `worktree remove` deleted the work in a submodule

**Found by** an independent tester (a model).

**How it showed.** Without `--force`, it deleted a submodule's edits and unpushed git commits.

**Cause.** Since [a submodule's files are left out of commits](submodule-checkout-replaces-submodule.md), the tree counted as clean.

**Fix.** Like git, it refuses while a declared submodule has a `.git`, or `.git/modules` is not empty.

**Cost.** A tree with an unchanged submodule needs `--force` too.

**Test.** `removing_a_tree_with_the_repository_of_a_submodule_needs_force` in `crates/weir/tests/e2e/git_directory/other_repositories.rs`.
