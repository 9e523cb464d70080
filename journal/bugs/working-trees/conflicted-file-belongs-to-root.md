# An agent with `--owner` could not edit its conflicts

**Found by** a tester (a model).

**How it showed.** Each file with conflict markers belonged to root, so the write got `EACCES`.

**Cause.** The server wrote those files itself, and set no owner.

**Fix.** They get the user and group of the tree's root, as every other file of an update does.

**Test.** `file_with_conflict_markers_belongs_to_the_owner_of_the_tree` in `crates/weir-worktree/src/tests/mounted/attributes.rs`.
