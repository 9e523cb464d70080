# `remove-hub --force` ended a backup's refusal of hubs that had lost landings

**Found by** an independent tester (a model), by reading.

**How it showed.** One hub was dead, one emptied, and the third had missed a landing that the backup held. `remove-hub --force` rebuilt the voters, and the next `backup create` replaced the backup's tip with the older one.
The manual lets only `cluster rebuild` do that.

**Cause.** Both commands signed the same record.

**Fix.** The removal signs a record of its own, with tag 10. Hubs treat both alike, but report only the epoch of `cluster rebuild` as `min_epoch`, which is what a backup reads.

**Cost.** A new kind of admin record. If such a removal has lost a landing of the backup, updates fail until a restore or `cluster rebuild --force`, as the error says.

**Open.** A second tester (a model) then restored the backup on only one hub. That hub joins the rebuilt group, its peers take over its lineage, and the next update is accepted. The error now says to empty every hub.
Refusing that hub as a second history would also stop the group whenever a member that was down returns with a landing that the removal gave up, so it was not tried.
`restore_of_one_hub_after_a_forced_removal_keeps_the_backup` is expected to fail.

That tester also passed the check with a surviving hub that was catching up at the loss. The cause is the same: a hub adopts a peer's lineage at the handshake, before it has those records, and the backup trusts that index.
Requiring the backup's batches too should fix this case. It was not tried, for lack of time, and the case has no test of its own.

**Test:** `forced_removal_that_loses_a_landing_does_not_let_the_hubs_replace_the_backup`, with and without a lost landing. It failed before.
