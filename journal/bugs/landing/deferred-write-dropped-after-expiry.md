# A deferred write stayed a fork if its token expired while there was no leader

**Found by** an independent tester (a model).

**How it showed.** The write became visible while three of five hubs were paused. Its token expired, the hubs resumed, and it never landed.

**Cause.** Each attempt compared the expiry with the present time.

**Fix.** Twice a second, a hub stores the time for each visible manifest that still waits and has an expiring token. Attempts compare the expiry with the earliest such time. A revocation still counts whenever it came.

**Cost.** At most two more fsyncs a second, while such landings wait. A token that expires within half a second after the manifest became visible may still count as expired.

**Test:** `a_deferred_write_lands_only_if_it_became_visible_before_its_token_expired`.
