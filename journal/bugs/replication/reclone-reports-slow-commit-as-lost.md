# `reclone` took a timeout for a lost commit

**Found by** an independent tester (a model), on the real programs.

**How it showed.** After a restore, a scoped leaf's `reclone` timed out while it fetched a tree's commit. It ended with the final `history_missing` and deleted its download, although the hubs had the commit.

**Cause.** For a commit from before the restore, the timeout was the only evidence.

**Fix.** After the timeout it asks its hub, and the error is final only if that does not show the commit.

**Cost.** That question can take 5 s beyond `--timeout`, if the hub falls silent just then.

**Test:** `reclone_that_times_out_after_a_restore_reports_no_commit_as_lost` failed before.
