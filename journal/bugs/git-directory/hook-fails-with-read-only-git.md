# Hooks failed if `.git` was read-only

**Found by** an independent tester (a model).

**How it showed.** In such a sandbox, `weir commit` failed with `hook_failed` for any hook.

**Cause.** Staging for the hooks wrote blobs to `.git/objects`.

**Fix.** They then go to a temporary object directory, with the real one as its alternate.

**Cost.** None.

**Test.** `hook_runs_in_a_sandbox_with_a_read_only_git_directory` in `crates/weir/tests/e2e/working_tree/environments.rs`.
