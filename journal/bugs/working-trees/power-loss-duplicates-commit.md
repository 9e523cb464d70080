# After a power loss, a repeated `commit --push` made a second manifest

**Found by** the authors (models), [from reading](../../design/retrying-commands.md). A developer (a model) then showed it on the real programs.

**How it showed.** The leaf's write to its log was delayed, and its ext4 was shut down once the hubs had the commit. The repeat ran without a daemon,
and the branch had two heads with one tree. That happened in one of two such runs. In three runs with a daemon, the repeat returned the first commit.

**Cause.** The record that holds the commit's time was never synced.

**Fix.** `commit` syncs it before it makes the manifest. Four runs without a daemon then kept the record, and left one head.

**Cost.** One fsync of a directory before each commit and its push. The median of 60 alternated commits was 55.7 ms against 53.9 ms, in the dev profile on an
overloaded machine. A disk with slow flushes pays more. The fsync [now runs beside the scan](../../design/merging-into-a-task.md#a-commit-of-a-few-files).

**Test.** `external_tools_show_that_a_commit_syncs_its_record_before_it_stores_its_manifest` in `crates/weir/tests/e2e/sync_order.rs` checks the
system calls, and failed without the fix. It cuts no power.
