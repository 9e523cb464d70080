# `commit --dry-run` passed a commit that `commit` refused

**Found by** an independent tester (a model).

**How it showed.** After a reset or a revert in git that would undo other landings, only the real commit failed.

**Cause.** Stale files were searched for only by commands that write.

**Fix.** The preview searches too, and still leaves `.git` as it is.

**Cost.** A preview reads those files. Such a commit now fails before its hooks run.

**Test.** `assert_commit_is_refused` in `crates/weir/tests/e2e/git_directory/ancestry.rs` runs both commands.
