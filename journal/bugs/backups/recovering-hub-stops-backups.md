# One recovering hub stopped backups after a removal

**Found by** an independent tester (a model), as a cost of 73a48ea8.

**How it shows.** Long after a clean `remove-hub`, a hub crashes just after a push, and restarts while it is cut off. `backup create` ends with exit status 4, although the others hold all its data.

**Cause.** A restarted hub knows what its peers reported only up to the last write of its position file, so it counts later batches as possible last copies.
Three versions of the test missed that, since they killed an idle hub.

**Fix.** A hub that does not serve reports its vector in its status, and a backup that includes that vector succeeds. Asking with a `Pull` was tried first; a recovering hub refuses it.
A batch that only this hub has still fails the backup, since no node in reach knows whether a removed hub confirmed it.

**Cost.** One more field in such a hub's status.

**Test:** `backup_succeeds_beside_a_recovering_hub_after_a_clean_removal`.
