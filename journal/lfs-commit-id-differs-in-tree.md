# A commit with a Git LFS file has another id in a tree's `.git`

**Found by** an independent tester (a model).

**Symptom.** `git rev-parse HEAD` in a working tree differs from the id of an export, for each commit with an LFS file and its descendants. Files,
diffs and commits are right.

**Cause.** A tree's `.git` has the content of such a file, and an export has a pointer.

**Fix.** A commit that can have an export's id is written with pointers, and gets a replacement whose tree has the content (`weir-gitdir/src/lfs.rs`). The index has the
content too, so git needs no filter, with or without git-lfs. The export and `.git` choose the pointers with the same code (`weir-git/src/lfs_rules.rs`). For an imported
commit without its parents, weir tries no pointers, then those of `.gitattributes`, then those that its visible first parents set, until the id is the original.

**Cost.** An equal id means that the commit's own tree has the pointer, so whatever ignores replacements sees it:

- `git clone` of the tree gets pointers. So `.git/lfs` has their objects, which is one more copy of each such file in each tree.
- A reset by such a tool writes the pointer into the file. `weir commit` refuses that.
- **Open, and new with this fix:** libgit2 lists the file as a staged change, and `cargo package` 1.95 refuses the tree as dirty. That version's gitoxide reads
  `core.useReplaceRefs` inverted, so no setting suits both it and git. This ends where ids become local, at the first landing with a merge.

**Rejected.** Two ways without a filter were tried with git 2.47. With a pointer in the tree, git lists the file as modified, and `git restore`
overwrites it with the pointer, which `weir commit` would publish. With a replacement ref from the pointer to the content, `git restore` is right, and
`git status` still lists the file as modified. Pointers in the index with a filter of weir's were not built. They would satisfy libgit2 while the
stat data holds, but `git show`, `git diff` and merges would have pointers, and a copied `.git` would need the filter's program.

**Test.** `crates/weir/tests/e2e/git_directory/lfs.rs`. `tool_that_ignores_replacements_sees_no_change_of_an_lfs_file` in `known_issues/git.rs` is expected to fail.
