# A write just after `branch protect` requested no landing

**Found by** two independent testers (models), on the real programs.

**How it showed.** `branch protect release` returned. An HTTP write to `release` through a hub that was 0.2 s behind got 200 without `landed`, and stayed a fork.

**Cause.** A hub decides by its own record whether a write requests a landing. The command returned once two hubs had stored the record.

**Fix.** `protect` and `unprotect` wait until every reachable hub shows the change, as the token commands do, and name the others in `pending_hubs`.

**Rejected.** Confirming the tips with the leader before each write to an unprotected branch. Every task's push would wait for a majority, which a push must not need.
That is also why a hub that is cut off still answers by its old record: it cannot know better. The write is then a listed fork, and repeating it lands it.

**Cost.** The commands wait up to 2 s for a hub that is behind. Writes cost the same.

**Test.** `protect_returns_once_each_hub_shows_it_or_names_the_hub`, in crates/weir/tests/e2e/http/landings.rs. It failed without the fix.
