# A hub without its position file counted as intact

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A snapshot of a data directory was started on a new machine, without the position file, which the manual says to leave out of snapshots. The hub served after one stale peer.
It hid an acknowledged push and accepted a revoked token, a backup omitted the push, and plain `remove-hub` of its other holder lost it.

**Cause.** Only an unreadable or [empty](empty-position-file-hides-rollback.md) file counted as a loss.

**Fix.** So does an absent one, beside a data directory that a hub has used.

**Cost.** A hub that is moved without that file waits for every peer once.

**Not covered.** The same tester saw a hub serve on a copy of another hub's data directory together with that hub's position file. No document suggests that, and no fix was tried.

**Test:** `hub_with_an_old_disk_takes_an_absent_position_file_for_a_loss` failed before.
