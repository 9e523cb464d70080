# A copy of a sandbox's tree that 0.6.0 added lacks git's objects (open)

**Found by** a model, by reading, and reproduced with 0.6.0 alone and after the upgrade.

**How it shows.** In a `cp -a` of the tree, `git fsck` reports missing blobs. Trees that this release adds are whole.

**Cause.** Such a `.git` has its alternate in `.weir`, which a mounted tree does not list.

**No fix was built.** A running sandbox of 0.6.0 would not get the mount of the new alternate, so only a tree that is mounted again could change. git also prints an error for the old line of `alternates` in every copy, so that line would have to go too.

**Test.** `a_copy_of_a_sandboxs_tree_that_the_previous_release_added_has_a_whole_git_directory` in `crates/weir/tests/e2e/known_issues/sandboxes.rs`, an expected failure.
