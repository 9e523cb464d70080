# `weir verify` reported false damage during a reclone

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Beside `weir reclone`, it listed damaged artifacts. The next run found none.

**Cause.** It opens each file by its path, and the reclone exchanged the directory meanwhile. It read the new store's log at the old one's offsets.

**Fix.** It keeps the directory open, and starts again if the path has another inode afterwards. A lock was rejected, since it would hold up the reclone, and reading through the descriptor because the old store is deleted.

**Cost.** One more pass for each reclone that overlaps it.

**Test:** `backups::verification_finds_no_damage_while_its_store_is_exchanged_as_by_a_reclone`.
