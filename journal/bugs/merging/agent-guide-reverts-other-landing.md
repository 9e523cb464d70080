# The agents' guide could revert another agent's landing

**Found by** an independent tester (a model), from reading.

**How it showed.** The guide ran `weir land` and `weir revert HEAD --push`. If the task had landed already, as after a timeout, that undid whichever landing was the newest.

**Cause.** With `already_landed`, `land` checks out the current tip, as docs/reference/cli.md promises.

**Fix.** The guide reverts the `id` that `land` returns.

**Rejected.** Checking out the old landing: that breaks the promise, and `HEAD` would still be wrong after `--no-checkout`.

**Cost.** None.

**Test.** `agent_guide_reverts_its_own_landing_if_that_had_landed_already` in `crates/weir/tests/e2e/documentation.rs`.
