# The host's `weir commit` ran a sandbox's hook

**Found by** a tester (a model).

**How it showed.** The hook ran as root, outside the sandbox.

**Cause.** The command line runs a tree's hooks wherever it is started.

**Fix.** It refuses if it can write the leaf's state of that tree, which it finds by the device in its mount table. The sandbox cannot change that answer, and it also holds for a tree nested in the sandbox's. Skipping the hooks silently would bypass a project's checks. `git check-ignore`, which guards new secrets, no longer runs a repository's file system monitor.

**Test.** `a_commit_on_the_host_runs_no_hook_of_a_sandbox` in `crates/weir/tests/e2e/identities/secrets.rs`.
