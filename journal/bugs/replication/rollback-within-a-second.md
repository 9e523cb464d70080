# A hub did not notice a rollback by under a second

**Found by** the history checker, as `P3.disappeared`. The fault was at first [delayed until it passed](../testing/eased-checks.md#since-c3cb4a4).

**How it showed.** A hub was killed 0.9 s after a snapshot of its data directory, and restarted from that snapshot with its current position file. It reached only a
stale peer, and answered without manifests that it had shown.

**Cause.** The position file was written once a second, so it was no newer than the snapshot.

**Fix.** The file starts with a log position of fixed size. The flush thread overwrites it after each fsync of the log, before the state machine hears of that flush.

| Option | Verdict |
|---|---|
| Replace and fsync the file before each publication | Two more fsyncs in every push |
| A second file for the log position | Each runbook that deletes or keeps the position file would have to name it |
| **Overwrite a header, without an fsync** | Chosen. While the file is being replaced, both copies get the write. A header that reveals a loss is not lowered until the recovery has ended |

**The fsync.** That first fix left a gap, for which P3 had been narrowed: a power loss could drop the header's last second. So could a file that was absent, empty or of an earlier release, until its
first replacement, and a failed write was only logged. Now a start gives the file a header, each flush syncs the header and, after a rename, the directory, and a failure restarts the hub.
`position_is_not_recorded_unless_its_fsync_succeeds` and `absent_empty_or_old_file_records_the_first_flush` in weir-node test that. No test cuts a real machine's power.

**Cost.** One `pwrite` of 16 bytes and a second `fdatasync` in each flush. It was measured only [together with the other fixes](../testing/cost-of-all-fixes.md): a lone push was 5% slower than in 0.4.0 before, and 21% after. A position file on a slow disk now delays the log's flushes. The simulator does not model the header's updates.

**Test.** `hub_notices_the_rollback_of_the_push_that_it_acknowledged_last`, in crates/weir/tests/e2e/recovery.rs, failed in three runs of three without the fix. The checker's fault has its old timing again.
