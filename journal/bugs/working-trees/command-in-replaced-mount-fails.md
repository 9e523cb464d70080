# A command that started in a replaced mount failed with `not_found`

**Found by** a reviewer (a model), in a test that had been changed to avoid it.

**How it showed.** The error was not retryable, though only a killed server had caused it.

**Cause.** A current directory in a detached mount has no path.

**Fix.** The command [finds the mount that succeeded it](../../design/replacing-a-dead-mount.md), and runs there. Where it cannot, the error is `unavailable`.

**The same kill could leave `.git` unusable** after a command that succeeded, and the history checker ran `status` to repair it. The command now waits up to 10 s for the next mount, and repeats the update.

**Test.** `a_command_in_a_replaced_mount_runs_in_the_new_one_and_says_how_to_enter_it` in `crates/weir/tests/e2e/working_tree/mounts.rs`. `a_sandbox_outlives_the_mount_of_the_tree_that_holds_its_leaf` passes no `-C` any more.
