# `add-hub` took the list of hubs from an emptied hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** The only hub that answered had an empty disk and its first configuration. A failed `add-hub` wrote that list to `admin.toml`, which lost the address of a member.

**Cause.** The command saves the list before it publishes the change, and trusted whichever hubs answered.

**Fix.** If only recovering hubs answer, and they do not know another listed hub, an addition ends with exit status 4 as if none had answered. It still reissues a lost configuration.

**Not covered.** The tester once saw a removed hub return to that list in a partition. That was not reproduced.

**Test:** `addition_keeps_the_listed_hubs_that_an_emptied_hub_does_not_know` failed before.
