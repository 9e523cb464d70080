# A sandbox's socket commit ignored settings with absolute paths

**Found by** a tester (a model).

**How it showed.** With `core.excludesFile` or `core.hooksPath` below `/workspace`, it pushed an ignored file and skipped a hook.

**Cause.** The daemon looked for those paths in its own view, where they do not exist.

**Fix.** A confined thread translates each path of git's settings that is below the sandbox's root.

**Test.** `a_socket_commit_obeys_settings_with_the_sandboxs_absolute_paths` in `crates/weir/tests/e2e/identities/isolation.rs`.
