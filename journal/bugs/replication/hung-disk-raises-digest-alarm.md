# One hung disk raised the digest alarm on every hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** One hub's fsync hung, and a push followed. `WeirDigestMismatch` then paged for all three hubs.

**Cause.** A stalled hub is still serving, so it sent the digest of its old visible set. A mismatch that does not change raises the alarm, also with unequal vectors.

**Fix.** A node sends and compares no digest while its flush is stalled. The alarm's texts no longer claim equal vectors, which it never required.

**Rejected.** An alarm only for equal vectors would hide a blocked stream, and hubs that have lost what a leaf holds.

**Cost.** None: a stalled node could not store what a reconciliation fetches.

**Test:** `recovery::a_hung_disk_raises_no_digest_alarm` in weir-sync.
