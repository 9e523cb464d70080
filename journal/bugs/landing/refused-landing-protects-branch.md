# A refused first landing protected its target

**Found by** an independent tester (a model).

**How it showed.** `land --into bob` was refused for lack of a common ancestor. `bob` was protected all the same, and its alternative heads were merged.

**Cause.** The leader proposed the branch's first tip before it looked at the source.

**Fix.** It first checks that the two have a merge base. A landing that conflicts still protects the branch: its answer is a committed tip, which the agent merges and lands on.

**Cost.** One search for merge bases in a branch's first landing.

**Test:** `refused_first_landing_leaves_its_target_unprotected` in `crates/weir-landing/tests/landing/first_tip.rs`.
