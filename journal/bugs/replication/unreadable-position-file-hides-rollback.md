# An unreadable position file hid a rollback

**Found by** an independent tester (a model), on the real programs. A rolled-back hub with a bad sector in its position file served without a manifest that it had shown, and accepted a revoked token.

**Cause.** [The fix for bad sectors](../landing/unreadable-tip-log-stops-hub.md) gave such a file empty content, in the belief that this is damage. It is the file of a new cluster. That fix's test only checked that the hub starts.

**Fix.** It gets the header that a damaged file gets, which is ahead of every log until the hub has recovered.

**Cost.** The hub waits for every peer.

**Test.** `an_unreadable_file_is_ahead_of_every_log` in weir-node.
