# A backup omitted a push whose last holder was recovering

**Found by** an independent tester (a model), on the real programs.

**How it showed.** One holder of a large push died and was removed. The other was then cut off and restarted, and `backup create` succeeded without the push.

**Cause.** [The first fix](backup-omits-isolated-last-copy.md) asked only an isolated or draining hub for its last copies, since a restarted one overestimates them.

**Fix.** If any hub has ever been removed, it also asks one that is recovering or has a full disk.

**Cost.** In such a cluster, a backup can end with exit status 4 while one hub restarts.

**Test:** `former_members::backup_fails_while_an_isolated_hub_has_the_last_copy_of_a_push`, which now also restarts that hub.
