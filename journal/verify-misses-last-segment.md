# `weir verify` passed a store without its last segment

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With the last `N.log` and `N.summary` deleted, it printed `0 manifests visible` and `no violation`.

**Cause.** Only a later frame proved a gap. A start also compares the end of the log with the checkpoint, and the verification did not.

**Partial fix.** It reads the checkpoint before the scan, and reports the entries between the end of the log and the checkpoint as lost.

**Cost.** One more file is read.

**Open.** The tester's case still passes: its checkpoint was older than the segment, which then leaves no trace in the store. A hub's start finds that loss by its position file, and a restore by `backup.json`.
A checkpoint or a marker for each new segment would close the gap. It adds a write to the path of a push, and was not tried.

**Test:** `damage::verification_reports_a_log_that_ends_before_its_checkpoint` in weir-store, and beside it the expected failure `verification_reports_an_absent_segment_that_is_newer_than_the_checkpoint`.
