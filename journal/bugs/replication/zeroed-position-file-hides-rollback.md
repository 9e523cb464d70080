# A position file of zeros hid a rollback

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A rolled-back hub with such a file served after one stale peer, without a manifest that it had shown.

**Cause.** Zeros parse as a file of an earlier release, which has no header or checksum.

**Fix.** A file that starts with eight zeros, as none of those does, is damaged and counts as a loss.

**Cost.** That hub waits for every peer.

**Test:** `position_files_of_every_release_decode` in weir-sync.
