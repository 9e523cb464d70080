# `branch protect` did not name a hub that still showed the old policy

**Found by** an independent tester (a model), on the real programs.

**How it showed.** With one hub cut off, `branch protect main --require-check unit` printed no `pending_hubs`, and that hub listed no check.

**Cause.** The command compared only whether each hub showed the branch as protected.

**Fix.** It compares the policy too.

**Cost.** A change of policy waits 2 s for a hub that answers and is cut off, as a change of protection did.

**Test:** `former_members::isolated_hub_is_pending_after_a_change_of_policy`.
