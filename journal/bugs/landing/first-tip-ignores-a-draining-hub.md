# A first tip was chosen without a head that a draining hub held

**Found by** a tester (a model). Two of five hubs were cut off together, and acknowledged a push. After an unforced `remove-hub` of one of them, `branch protect` chose an older commit, and a landing into another acknowledged branch got `not_found`.

**Cause.** The leader waited for all members but one. A push that a draining hub shares with one member is then on no awaited hub.

**Fix.** It counts draining hubs too, until their revocation.

**Cost.** While a dead hub is draining, such requests need every other hub.

**Test:** `unhealthy_hubs::first_tip_waits_for_a_head_that_a_draining_hub_shares_with_one_member`.
