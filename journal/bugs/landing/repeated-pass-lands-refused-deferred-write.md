# A hub requested a landing again although it had got the refusal itself

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A policy refused some deferred writes, whose checks then passed. A later request on that branch failed because a hub was paused, and the refused writes landed.

**Cause.** A hub forgot a refused token at once only if a peer told it. For its own refusals it waited for the end of the pass, and an error repeats the pass.

**Fix.** It forgets the token when it records the refusal.

**Test:** `an_own_refusal_removes_its_token_and_a_landing_keeps_its_marker` in weir-node. It is a unit test, since the whole case needs a race between hubs.
