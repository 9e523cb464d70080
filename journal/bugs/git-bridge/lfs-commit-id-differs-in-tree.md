# A commit with a Git LFS file has another id in a tree's `.git` (open)

**Found by** an independent tester (a model).

**Symptom.** `git rev-parse HEAD` in a working tree differs from the id of an export, for each commit with an LFS file and its descendants. Files,
diffs and commits are right.

**Cause.** A tree's `.git` has the content of such a file, and an export has a pointer.

**Fix.** None. An equal id means that the commit's own tree has the pointer, while the working file must have the content. Only a clean and smudge filter
reconciles the two for every reader, and a tree's `.git` promises that no filter runs and that it is whole when it is copied alone.

**Built and undone.** Commit aab761ff wrote each commit that can have an export's id with pointers, and gave it a replacement whose tree had the content. The index had the
content too, so git needed no filter. The export and `.git` chose the pointers with the same code. For an imported commit without its parents, weir tried no pointers,
then those of `.gitattributes`, then those that its visible first parents set, until the id was the original. The ids were equal, but whatever ignores replacements saw the pointers:

- `git clone` of the tree got them. So `.git/lfs` had their objects, which was one more copy of each such file in each tree.
- libgit2 listed each file as a staged change, and `cargo package` 1.95 refused the tree as dirty. That version's gitoxide reads `core.useReplaceRefs` inverted, so no setting suited both it and git.
- A reset by such a tool wrote the pointer into the file, which `weir commit` had to refuse.
- A second tester (a model) found that `git pull` from a clone of the tree overwrote every such file with its pointer. After an unrelated edit, `weir commit` was refused. After a rename
  it succeeded, since it looked for each pointer only at its old path, and `main` got 132 bytes of pointer in place of 3 MB.

That loss in plain use is worse than another id. A wider check for pointers would have left each such pull refused.

**Rejected.** Two ways without a filter were tried with git 2.47. With a pointer in the tree, git lists the file as modified, and `git restore`
overwrites it with the pointer, which `weir commit` would publish. With a replacement ref from the pointer to the content, `git restore` is right, and
`git status` still lists the file as modified.

A filter was tried too, as two shell scripts inside a plain `.git`, so that a copy needs no other program. git 2.47 then had a clean status and restored the content. But libgit2 1.9 runs no such filter: after a `touch` it listed
the file as modified, and its hard reset replaced 3 MB with the pointer. `git clone` of the tree also got pointers.

An id is a hash of the tree, so every design with equal ids shows pointers to some reader. Each then trades another id for a lost file.

**Tests.** `a_commit_with_an_lfs_file_has_its_export_id_in_the_git_directory_of_a_tree` in crates/weir/tests/e2e/known_issues/git.rs is expected to fail.
crates/weir/tests/e2e/git_directory/lfs.rs has the pull from a clone.
