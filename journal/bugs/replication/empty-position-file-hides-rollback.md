# An empty position file hid a rollback

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A hub with an old disk and a truncated position file served after one stale peer, and accepted a revoked token.

**Cause.** `cluster up` gives a new cluster empty files, so every empty one counted as new.

**Fix.** Beside a data directory that a hub has used, an empty file counts as a loss, as an unreadable one does.

**Cost.** That hub waits for every peer once.

**Test:** `recovery::hub_with_an_old_disk_takes_an_empty_position_file_for_a_loss`.
