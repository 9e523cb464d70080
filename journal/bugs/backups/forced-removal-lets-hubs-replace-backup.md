# `remove-hub --force` ended a backup's refusal of hubs that had lost landings

**Found by** an independent tester (a model), by reading.

**How it showed.** One hub was dead, one emptied, and the third had missed a landing that the backup held. `remove-hub --force` rebuilt the voters, and the next `backup create` replaced the backup's tip with the older one.
The manual lets only `cluster rebuild` do that.

**Cause.** Both commands signed the same record.

**Fix.** The removal signs a record of its own, with tag 10. Hubs treat both alike, but report only the epoch of `cluster rebuild` as `min_epoch`, which is what a backup reads.

**Cost.** A new kind of admin record. If such a removal has lost a landing of the backup, updates fail until a restore or `cluster rebuild --force`, as the error says.

Two ways past this check are in [lineage-lets-hubs-replace-backup.md](lineage-lets-hubs-replace-backup.md).

**Test:** `forced_removal_that_loses_a_landing_does_not_let_the_hubs_replace_the_backup`, with and without a lost landing. It failed before.
