# An import on a scoped leaf dropped new tags and branches of older commits

**Found by** a tester (a model).

**How it showed.** A new tag or branch named a commit below the leaf's depth. The import warned, exited with 0, and kept neither.

**Cause.** Such commits are not new, so they were not among those for which the import asks a hub.

**Fix.** It asks for them by their text, and takes the manifest with that git id, or the only one with that text. Otherwise it fails with `history_missing` before it stores anything.
A tag that weir already has needs no commit, since it never moves. It only gets a warning that it was not compared.

**Cost.** The leaf fetches the tree of each such commit.

**Test.** `scoped_import_keeps_new_refs_of_commits_outside_its_scope`, in crates/weir/tests/e2e/git/outdated_leaves.rs.
