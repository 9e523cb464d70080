# A rebuild of `.git` ignored what git had changed

**Found by** an independent tester (a model).

**How it showed.** If a daemon started before any other command in a tree of 0.4.0, weir missed what git had done there since the last command. The next commit undid a landing after
`git switch -c fix HEAD~1`, deleted the files outside a sparse checkout, and took hidden edits and conflict markers. That was a regression of [the fix of false merge bases](git-false-merge-base.md).
A deleted pack had the same effect on any command.

**Cause.** `GitDirectory::open` installed the barrier for the rebuild, which hides `HEAD` and the index, before either had been read.

**Fix.** A command follows `HEAD` and reads the index, and then starts the rebuild. A starting daemon reads the index first, and leaves the rebuild to the next command if `HEAD` has changed.
If the checked-out commit was in a lost pack, the index's flags and conflicts are read without it.

**Cost.** With a lost pack and either a sparse index or a reset to a newer commit, commands that write fail until `weir checkout --force`. A command that only reads checks that each pack exists (not measured).

**Tests.** The two `git_is_followed_before_*` and `soft_reset_to_a_newer_commit_is_refused_with_deleted_packs`, in `crates/weir/tests/e2e/git_directory/cache.rs`.
