# Two environment settings that git accepts failed every commit

**Found by** an independent tester (a model).

**Symptom.** `weir commit` failed with `GIT_CONFIG_COUNT=" 0"`, or with a key `includeIf.gitdir:./.path` in the environment.

**Cause.** gitoxide's reader rejects both. git skips leading white space, and takes such a condition for false.

**Fix.** weir reads those variables itself, with git's two rules.

**Cost.** None.

**Test.** `environment_settings_that_git_accepts_do_not_fail_a_commit` in crates/weir/tests/e2e/git_directory/configuration.rs.
