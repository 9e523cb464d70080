# A backup's copy that overlapped an update restored a cluster without a leader

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A copy had the old `backup.json` and `N.log`, and the new `N.summary` and `checkpoint`. It restored. The hub took the newer tip, whose blob existed nowhere, and no leader was elected.

**Cause.** A restore checked only the log files, and a start trusts the summaries and the checkpoint.

**Fix.** If the log is whole and has all that `backup.json` records, the restore removes the last summaries and the checkpoint if either extends past it. The start rebuilds them. Refusing was rejected: the earlier backup is whole, and may be the only one.

**Cost.** A restore reads the last segment's summary once more. After such a restore the first start rebuilds the index, and a repeat of the finished command says that the directory is not empty.

**Test:** `backups::copy_of_a_backup_with_the_index_of_its_next_update_restores_its_log`.
