# `git fsck` failed after `git maintenance`

**Found by** an independent tester (a model).

**How it showed.** `git fsck` said "failed to load pack", 20 weir commits after an incremental repack.

**Cause.** Pruning deleted packs that `objects/pack/multi-pack-index` named.

**Fix.** Pruning deletes that cache first, as it does the commit graph.

**Test.** The end of `merge_of_another_protected_branch_starts_from_its_fork_point` in `crates/weir/tests/e2e/git_directory/ancestry.rs`.
