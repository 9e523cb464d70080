# An allowlist in `.gitignore` breaks `git add --all`

**Found by** an independent tester (a model).

**How it showed.** With the rule `!*/`, `git status` lists `.weir/`, and `git add --all` fails on it. weir's commits are not affected.

**Cause.** `.weir` is excluded in `info/exclude`, which `.gitignore` overrides. git then finds [the guard](git-clean-deletes-commits.md), a repository without a commit.

**Open.** No rule inside `.git` outranks `.gitignore`. Linking `.weir/.git` to the enclosing repository was tried by hand with git 2.47. `git add --all` then works,
but `git stash --all` copies the store and the token into `.git`, and `git stash pop` fails, which is worse. A guard with a commit was not built: `git add` would stage `.weir` as a submodule.
An intent-to-add submodule entry for `.weir` with `--skip-worktree` was tried too. `git status` and `git add --all` are then right, but `git ls-files` lists `.weir`, and
`git stash` or `git reset --hard` drops the entry. What should work, and is not built: all of `.weir`'s content in one nested guard, which a `.weir/.gitignore` ignores. That moves every path in `.weir`.

**Test,** expected to fail: `git_adds_all_files_under_an_allowlist` in `crates/weir/tests/e2e/known_issues/git.rs`.
