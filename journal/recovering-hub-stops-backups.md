# One recovering hub stops backups after a removal (open)

**Found by** an independent tester (a model), as a cost of 73a48ea8.

**How it shows.** Long after a clean `remove-hub`, a hub crashes just after a push, and restarts while it is cut off. `backup create` ends with exit status 4, although the others hold all its data.

**Cause.** A restarted hub knows what its peers reported only up to the last write of its position file, so it counts later batches as possible last copies.
Three versions of the test missed that, since they killed an idle hub.

**Why it is open.** No fix was tried; the backup would have to compare that hub's vector with its own. Undoing 73a48ea8 would let a backup succeed without an acknowledged push.

**Test:** the expected failure `backup_succeeds_beside_a_recovering_hub_after_a_clean_removal`.
