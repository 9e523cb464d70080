# `token revoke` counted a full hub as done

**Found by** an independent tester (a model), on the real programs.

**How it showed.** That hub was not in `pending_hubs`. After a restart without peers, it served files to the revoked token. Two such hubs with larger disks also acknowledged its push.

**Cause.** It had the revocation only in memory. The position file kept only the revocations of configured tokens.

**Fix.** The position file also keeps each revocation until the store has it. That file may be on the full disk too, so `token revoke` lists a full or recovering hub as pending.

**Cost.** One more status request for each hub.

**Tests:** `a_revocation_that_a_hub_could_not_store_survives_its_restart` in weir-sync, and `disk_space::hub_with_a_full_disk_is_removed_and_does_not_count_as_a_remaining_one`.
