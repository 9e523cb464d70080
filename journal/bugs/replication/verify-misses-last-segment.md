# `weir verify` passed a store without its last segment

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With the last `N.log` and `N.summary` deleted, it printed `0 manifests visible` and `no violation`.

**Cause.** Only a later frame proved a gap. A start also compares the end of the log with the checkpoint, and the verification did not.

The same gap hid the loss of a leaf's last frames from its start, after which it showed fewer manifests (P3).

**First fix.** The verification compared the log with the checkpoint too. The tester's case still passed, since its checkpoint was older than the segment.

**Fix.** Each flush writes its last position to the file `log-end`, before anything is shown. A start and a verification report a log that ends before it, so a hub recovers and a leaf pulls before it answers.
A marker for each segment would have missed single frames. A restore does not copy the file, because `backup.json` says how long a backup must be.

**Cost.** A write of 12 bytes in each flush, and on a leaf a second `fdatasync`. A hub syncs its position file instead. Not measured. A leaf with such a loss answers nothing offline.

**Tests.** `damage::verification_reports_an_absent_segment_that_is_newer_than_the_checkpoint` in weir-store, and `stores::leaf_whose_last_frames_are_destroyed_in_both_files_notices_the_loss` on the real programs.
