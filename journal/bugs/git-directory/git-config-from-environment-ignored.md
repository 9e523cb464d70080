# A commit published a file that git's configuration ignored

**Found by** an independent tester (a model).

**Symptom.** With `core.excludesFile` and `core.hooksPath` set through `GIT_CONFIG_COUNT` or `includeIf "onbranch:"`, `weir commit` took an ignored file and ran no hook.

**Cause.** weir read only configuration files, and gave their conditions no branch and no host name.

**Fix.** It adds the environment's settings last, and supplies both. `HEAD` is read only if a condition names a branch. While `HEAD` is a leased placeholder, opening it would block the daemon on
itself, so the marker of the pending update has the next `HEAD`.

**Limit.** `git -c` settings reach weir only from a git alias or hook, in `GIT_CONFIG_PARAMETERS`, which is internal to git and is not read.

**Cost.** One small file is written, without a sync, each time that a tree moves.

**Tests.** crates/weir/tests/e2e/git_directory/configuration.rs.
