# A first tip omitted an acknowledged head

**Found by** two independent testers (models).

**How it showed.** `branch protect`, a first landing, or the upgrade of `main` ran while the newest acknowledged push was still on its way to the leader. An older commit became the tip, and the branch went back.

**Cause.** The leader chose among the heads of its own store. It caught up with the other hubs only if it did not know the branch at all.

**Fix.** Each request for an unprotected branch, and a new leader's adoption of a branch without a tip, first waits for that round of catching up.

**Cost.** One round trip among the hubs. While two or more hubs are unreachable, no branch gets its first tip from its heads, since those two may hold the newest one. Other landings go on.

**Test:** `first_tip_contains_an_acknowledged_head_that_the_leader_lacks` in `crates/weir-sync/tests/protocol/landing/protection.rs`.
