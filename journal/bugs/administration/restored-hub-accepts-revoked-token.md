# A restored hub gave its status to a revoked token

**Found by** an independent tester (a model).

A hub was restored from a backup that preceded a revocation, kept its position file, and reached no peer. The token could read its status, metrics and membership, but no content.

**Cause.** A hub with an empty disk knows only the configured tokens, whose revocations are in its position file, so it accepts tokens at once. A restored store passed for an empty one.

**Fix.** That exception needs a store without admin records.

**Cost.** A restored hub answers only the administrator's token until it has heard from a serving peer, or from all.

**Test.** `restored_hub_gives_no_status_to_a_token_that_was_revoked_after_the_backup` in `crates/weir/tests/e2e/former_members.rs`.

The same tester found that the runbook for a lost majority did not say to repeat a revocation whose two copies were both lost. No hub has it then, so the runbook now has that step.
