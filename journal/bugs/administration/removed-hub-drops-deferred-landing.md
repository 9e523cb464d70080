# A deferred write did not land if its hub was removed or lost its disk

**Found by** the authors (models) for a lost disk, and by two independent testers (models) for a planned `remove-hub` and `replace-hub`.

**How it showed.** An HTTP write to `main` was deferred. The hub that took it was replaced. The missing blob arrived, and the commit stayed a fork.

**Cause.** The request to land was only in that hub's `deferred-landings` file. A drain compares version vectors, which do not cover it.

**Fix.** A hub sends new entries to its peers, and answers the write once one member has stored them. A peer that connects gets all entries, a page at a time. Every hub
requests the landing, which is idempotent. A refusal is not: a hub that was down could land the commit after a later change of policy. So hubs also announce refusals, and repeat their latest 4,096 on each
new connection. Those were at first in memory only, and a tester (a model) made a refused commit land by restarting every hub. They are now in the file `refused-landings`, which each refusal rewrites.

| Rejected | Why |
|---|---|
| A marker blob, whose id follows from the manifest's | Nothing records who pushed a blob. Any write token could upload the marker of another token's commit, and so land it past a policy |
| A marker manifest | It would appear in every timeline and list of heads |
| A drain that waits for the deferred writes | It never ends if a blob never arrives |

**Cost.** A deferred write to a protected branch waits for one more round trip and fsync. Each hub stores its entries, follows the timeline while one is pending, and sends the leader a request.
The wire protocol has a new message. Speed was not measured.

**Tests.** In `crates/weir/tests/e2e/http/deferred_landings.rs`: `a_deferred_write_lands_after_its_hub_is_removed`, `a_deferred_write_lands_after_each_hub_in_turn_has_lost_its_disk` and
`a_hub_that_was_down_does_not_land_a_deferred_write_that_was_refused`.

The same tester found that a page with a parent but not its refused child landed the parent alone. The child is now looked up in the store
(`a_hub_that_was_down_lands_no_part_of_a_refused_deferred_push`).

Each finished manifest also rewrote the whole file, now on every hub, because the threshold compared manifests with entries. It is rewritten once half of its manifests, or 1,024, are finished, and a start
applies the stored refusals to it (`one_refusal_among_many_deferred_writes_rewrites_no_entries_and_outlives_a_restart`).

That left landed manifests in the file, and another tester (a model) had a restart land one again, on a new branch of the same name. A hub now appends an entry when its request has
landed, which costs an fsync (`a_restart_does_not_land_a_deferred_write_again_on_a_new_branch_of_its_name`).

A hub that was down until the branch was replaced [still requested it](../landing/absent-hub-lands-deferred-write-again.md). The limit of 4,096 refusals was [a bug of its own](../landing/forgotten-refusal-lands.md).
