# A returning hub landed a deferred write before its peers' refusals arrived

**Found by** a model, which read the code after `a_hub_that_was_down_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name` had failed once under load.

**How it showed.** A policy refused a deferred write while one hub was down, and was then lifted. The hub returned and landed the write, if its peers were slow to tell it.

**Cause.** Peers send their refusals when a hub connects, but nothing made its landing loop wait for them. Its retry delay of 1 s usually hid the race.

**The attempt that failed.** 240 runs of that test on two cores did not repeat the failure. A delay of 3 s in the peers, in a patched build, failed three tests.

**Fix.** Before it requests any landing, the hub sends an empty `Store` and waits for a member's answer, which follows that member's refusals. A waiter is now woken only after those are applied.
At first one answer sufficed, which could come from a member that had missed the same refusal. The hub now waits for a majority of the voters, which a landing needs anyway
(`external_tools_show_that_two_returning_hubs_wait_for_the_refusals_of_slow_peers`).

**Cost.** One round trip to a peer for each group of deferred writes that become visible. It was not measured.

**Test:** `external_tools_show_that_a_returning_hub_waits_for_the_refusals_of_slow_peers`. The test that first failed read its expected tip from a hub that
need not have answered `branch protect`. It now expects the id of its own commit, without polling. Which of the two causes failed it is not known.
