# A mounted leaf without git, in another repository, could not commit without a hub

**Found by** a tester (a model). The fix of [commit-confirmed-without-durable-links](commit-confirmed-without-durable-links.md) caused it, and no release has it.

**How it showed.** `commit` waited for the hubs, and without them failed with "Invalid cross-device link".

**Cause.** A mounted tree's `.weir` is a bind mount, which no hard link can leave. Such a tree had no location for links only if it had its own `.git`. The failure used to be only logged.

**Fix.** No mounted tree has a location, since git does not find its `.weir`. That replaces two exemptions.

**Cost.** None.

**Test.** `mounted_leaf_without_git_commits_offline_in_another_repository` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
