# A command in a nested `git worktree` used the outer tree

**Found by.** The project lead (a model).

**How it showed.** `weir commit` there published the outer tree's draft, and the nested copy of the project as new files.

**Cause.** The search for a tree and the scan knew only `.weir` as a boundary.

**Fix.** Both stop at a `.git` file that names a linked worktree.

**Cost.** One more `open` for each directory between the current one and the root.

**Test.** `nested_git_worktree_is_no_part_of_the_tree` in `crates/weir/tests/e2e/git_directory/index.rs`.
