# An import of a tree's `.git` can undo landed work (open)

**Found by** a developer (a model) by reading, and reproduced by another.

**Symptom.** A task had merged a landing that added a file, and a later landing deleted it. A leaf that had neither ran `weir git import TREE` offline, and after its `weir push`, `main` had the file again.
With a connection, the same leaf and a scoped one of depth 1 both recognized the landing.

**Cause.** An [import maps an abridged commit](one-git-commit-as-two-manifests.md) to its manifest only if the leaf has that. Otherwise it stores a new manifest with the false parents,
whose landing starts from too old a merge base.

**Fix.** None. The import would have to ask the hubs for the manifest, and it works offline. That was not built.

**Rejected.** Refusing each abridged commit whose manifest is absent: a tree's `.git` could then not be imported into another repository, or into one whose hubs have lost that history.

**Test.** `import_of_a_tree_on_a_leaf_that_lacks_its_landing_keeps_a_later_deletion` in crates/weir/tests/e2e/known_issues/git.rs is expected to fail.
