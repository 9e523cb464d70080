# `token revoke` counted a hub with a hung disk as done

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Two such hubs were not in `pending_hubs`. After a restart without the others, they acknowledged a push of the revoked token.

**Cause.** A hub applies a revocation before its flush, and [the command](full-hub-forgets-revocation-at-restart.md) read only its state.

**Fix.** A hub is pending unless it acknowledges the revocation itself, which it does after its flush.

**Cost.** One more push to each hub. A hung hub delays the result by 5 s, and an isolated one is listed as pending.

**Test:** `stalls::external_tools_show_that_a_hub_whose_fsync_blocks_is_unhealthy`.
