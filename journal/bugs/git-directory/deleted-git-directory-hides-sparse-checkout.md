# A commit after `rm -rf .git` deleted the files outside a sparse checkout

**Found by** an independent tester (a model), as a variant of [lost flags](sparse-checkout-without-flags.md).

**How it showed.** After `git sparse-checkout set source` and `rm -rf .git`, with or without a `git init`, `weir commit` deleted every hidden file.

**Cause.** Only `.git` had the patterns, and only `weir git init` noticed that it was gone.

**Fix.** The target of `.weir/.git` shows that the tree had a `.git` of weir's. Before that link changes, `.weir/deleted-git` records the deletion. The next `status` or `commit`
marks the absent files as ambiguous, as `weir git init` does, and removes the marker.

**Rejected on paper.** A copy of the patterns in `.weir` misses a sparse checkout that no weir command has seen. A symlink from `.git/info/sparse-checkout` into `.weir` would see it, but dangles in
every other tree, which breaks copies that follow links. Refusing only whole directories misses `--no-cone` and `--skip-worktree`.

**Cost.** A deliberate deletion leaves the same files, so it needs `--allow` if it precedes that first command. In a tree without weir's `.git`, `status` and `commit` make two more system calls.

**Test.** `commit_without_a_git_directory_keeps_the_files_outside_its_sparse_checkout` in `crates/weir/tests/e2e/git_directory/settings.rs`.
