# A commit with a Git LFS file has another id in a tree's `.git` (open)

**Found by** an independent tester (a model).

**Symptom.** `git rev-parse HEAD` in a working tree differs from the id of an export, for each commit with an LFS file and its descendants. Files,
diffs and commits are right.

**Cause.** A tree's `.git` has the content of such a file, and an export has a pointer.

**Fix.** None. An equal id means that the commit's tree has the pointer, while the working file must have the content. Only a clean and smudge filter
reconciles the two, and a tree's `.git` promises that no filter runs and that it is whole when it is copied alone.

**Rejected.** Two ways without a filter were tried with git 2.47. With a pointer in the tree, git lists the file as modified, and `git restore`
overwrites it with the pointer, which `weir commit` would publish. With a replacement ref from the pointer to the content, `git restore` is right, and
`git status` still lists the file as modified. Replacing whole commits was not tried: libgit2 ignores replacements, and which files are pointers
depends on history that a scoped leaf lacks.

**Test.** `a_commit_with_an_lfs_file_has_its_export_id_in_the_git_directory_of_a_tree` in crates/weir/tests/e2e/known_issues/git.rs is expected to fail.
