# An imported private merge undid the upgrade of a SHA-256 submodule

**Found by** an independent tester (a model).

**Symptom.** A task merged `main` with git, and `weir git import .` stored the merge. Its landing put the submodule back.

**Cause.** A tree's `.git` has no such submodule, and the merge [inherited](sha256-tree-import-undoes-landed-deletion.md) only its first parent's.

**Fix.** If the parents of a SHA-1 commit differ in them, the import merges those of its nearest stored ancestors. A conflict fails the import, which then names `weir commit`.

**Cost.** A search for merge bases for each such merge.

**Test.** `imported_private_merge_has_the_submodule_that_git_chose` in crates/weir/tests/e2e/git/sha256.rs. The refusal has none.
