# `weir commit` ignored `core.fileMode`

**Found by** an independent tester (a model).

**How it showed.** With `core.fileMode=false`, a commit dropped an executable bit that git had committed, and published one that git hid.

**Cause.** Modes always come from the files.

**Fix.** With that setting, a commit is refused while a file's executable bit is not the one that git would commit.

**Rejected.** Committing git's mode: updates and recovery compare each file with its manifest, and would take it for an edit. Changing the file's mode: a new script would stop being executable.

**Cost.** Such a tree needs a `chmod` or `--allow`, also for a new executable file.

**Test.** `mode_that_git_would_not_commit_is_refused` in `crates/weir/tests/e2e/git_directory/settings.rs`.

**A fault of the first fix,** found by a tester (a model): the daemon read the setting from its own environment. The caller now sends it (`file_mode_setting_is_that_of_the_caller_and_not_the_daemon`).
