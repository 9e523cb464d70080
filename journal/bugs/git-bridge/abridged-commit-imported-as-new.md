# An import of a tree's `.git` undid landed work

**Found by** a developer (a model) by reading, and reproduced by another.

**Symptom.** A task had merged a landing that added a file, and a later landing deleted it. A leaf that had neither ran `weir git import TREE` offline, and after its `weir push`, `main` had the file again.
With a connection, the same leaf and a scoped one of depth 1 both recognized the landing.

**Cause.** An [import maps an abridged commit](one-git-commit-as-two-manifests.md) to its manifest only if the leaf has that. Otherwise it stores a new manifest with the false parents,
whose landing starts from too old a merge base.

**Fix.** No commit with the header `weir-manifest` is stored as a new manifest. If the named manifest is absent, only the hubs know whether it belongs to this repository, so the import fails with
`history_missing` and names the `weir wait` that fetches it. If it is present, git has amended the commit, which keeps the false parents, and the error says to commit in that tree.
The git server refuses the refs that reach such a commit.

A plain refusal had been rejected, since a tree's `.git` could then not be imported into another repository, or into one whose hubs have lost that history. `--allow-abridged-commits` keeps that possible.

**Cost.** Those imports need the option, and so does a later import of their export into a third repository.

**Tests.** In crates/weir/tests/e2e/git/copies.rs: `import_of_a_tree_on_a_leaf_that_lacks_its_landing_keeps_a_later_deletion`, `import_refuses_an_abridged_commit_that_was_amended` and
`another_repository_imports_abridged_commits_if_they_are_allowed`.
