# `safe.bareRepository=explicit` stopped exports and the git server

**Found by** an independent tester (a model).

**Cause.** weir runs git in the repository's directory, which that setting forbids for a bare one.

**Fix.** weir overrides the setting for its own git commands. The user has named the path, and git searches no directory above it.

**Cost.** None.

**Test.** `export_works_if_git_allows_only_explicit_bare_repositories` in crates/weir/tests/e2e/git.rs.
