# After a fault, an aborted merge's new files stayed staged

**Found by** a tester (a model), in 3 of 231 kills of a mount's server during `weir merge --abort`, and with one failed write of `.git/weir/record.json`.

**How it showed.** `weir status` was clean, and `git status` listed `AD added`. `git restore .` then wrote the aborted side's file back.

**Cause.** A command that moves the tree forgets the files that git had added. If the command or that step failed after the move, the update of `.git` staged them again and recorded the new position, so no later command repeated the step.

**Fix.** The update first takes that step itself if the position has changed, files are added, and the step has not succeeded. If it fails again, the update stays pending.

**Cost.** None without a fault.

**Test.** `external_tools_show_that_an_abort_unstages_the_merge_after_a_failed_write_of_the_git_record` in `crates/weir/tests/e2e/git_directory/index.rs`.
