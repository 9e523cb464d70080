# A draining hub served a revoked token

**Found by** two independent testers (models), one by reading and one on the real programs.

**How it showed.** A hub was cut off from its peers during its removal. `token revoke` succeeded with empty `pending_hubs`, and that hub went on answering the token's HTTP reads.

**Cause.** The command looked only at members. And a draining hub refused wire clients, as docs/internals/protocol.md says, but not HTTP ones.

**Fix.** A draining hub answers HTTP as a removed one does. One that is cut off may not know of its removal, so `token revoke` also lists each draining hub that lacks the revocation.

**Cost.** HTTP reads at a hub get a retryable 503 from the start of its removal, instead of from its end.

**Tests:** `revocation_lists_a_draining_hub_that_has_missed_it` and `draining_hub_answers_no_read`. Both failed before.
