# weir moved the branch of a linked git tree

**Found by** an independent tester (a model).

**How it showed.** After `git worktree add ../linked main` and `weir merge main`, the linked index staged the reverse of the new landings. A commit there undid them.

**Cause.** An update of `.git` moved and deleted branches without reading `worktrees/*/HEAD`.

**Fix.** Such a branch is not deleted. If weir needs its name, the linked `HEAD` is first detached at its commit.

**Cost.** Each update lists `worktrees`.

**Test.** `linked_git_trees_stay_at_their_commits` in `crates/weir/tests/e2e/git_directory/other_repositories.rs`.
