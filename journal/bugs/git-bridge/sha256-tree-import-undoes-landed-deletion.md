# An import of a tree's `.git` duplicated a SHA-256 history with a submodule

**Found by** an independent tester (a model).

**Symptom.** `weir git import . --push` stored landed commits again. Their landing removed the submodule, and restored a deleted file.

**Cause.** A tree's `.git` uses SHA-1, so it leaves such a submodule out, as it does those of a commit without a list. The import then found no manifest with the same submodules.

**Fix.** A commit with a SHA-1 id also matches a manifest if it has the submodules that a tree's `.git` would. Its children inherit the manifest's.

**Cost.** At first a private merge [lost a parent's upgrade](imported-tree-merge-reverts-sha256-submodule.md).

**Test.** `import_of_a_tree_adds_only_its_private_commit_and_keeps_the_submodule` in crates/weir/tests/e2e/git/sha256.rs.
