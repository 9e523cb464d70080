# A resumed adoption omitted a checked head behind an uncommitted landing

**Found by** the authors (models), from reading.

**How it showed.** In a test of the leader: a head had passed its required checks, and an uncommitted landing of the epoch before a rebuild had retired it. It did not land.

**Cause.** The leader tried only the landing manifest, which has no check results.

**Fix.** Under required checks it also tries the commits that such landings retired, each by its own token and results. It stops at a landing from which a later source descends, which may have reverted it.

**Cost.** One search for each such manifest. The manifest itself stays a fork, as lost tips do.

**Test:** `policy::an_adoption_lands_the_checked_heads_that_landings_of_an_earlier_epoch_retired` in weir-landing. It was not run on the real programs.
