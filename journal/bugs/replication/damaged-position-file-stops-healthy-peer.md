# A damaged position file stopped a healthy peer

**Found by** an independent tester (a model), on the real programs.

**How it showed.** After one flipped bit in hub-3's file, hub-2 took itself for rolled back and waited for every peer. With hub-1 down, no push was acknowledged.

**Cause.** The file had no checksum, and holds what each peer has announced.

**Fix.** It ends with a hash. If that does not match, only the header counts, which is enough to reveal the hub's own rollback.

**Cost.** 32 bytes. A flipped bit in the header can still make that hub itself wait for every peer.

**Test:** `a_flipped_bit_in_a_position_file_stops_no_hub` in weir-sync.

A second tester (a model) found that this dropped the revocations and the last commit in the files of unreleased builds, which have a header and no hash. That part is now kept if it parses.
