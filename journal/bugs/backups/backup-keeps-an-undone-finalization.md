# After a downgrade, a continued backup could not be restored

**Found by** a tester (a model). The hubs went back to 0.6.0 from an earlier copy, and the usual backup was continued with `--accept-epoch`. It kept the record of the finalization, so hubs of 0.6.0 that were restored from it refused each other.

**Fix.** `--accept-epoch` refuses a backup that is finalized at a later release than a hub runs, and names the remedy. A backup cannot drop a record.

**Cost.** None.

**Test:** `upgrades::finalization::hubs_go_back_after_finalization_without_a_revoked_token_or_a_finalized_backup`.
