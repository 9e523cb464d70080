# `push` landed a fork that had been closed

**Found by** two independent testers (models).

**How it showed.** After `close ID --push`, the next `weir push` in the tree that had made ID landed it: on a scoped leaf, on one that had not pulled, after an
upgrade, and on any leaf if the closed head was a descendant.

**Cause.** The leaf looked for a closing child in its own store, and the leader landed any source.

**Fix.** A landing request has a kind. For one that an earlier write implies, the leader catches up with the other hubs, and refuses a source that is closed,
itself or through later commits. Deferred HTTP writes use the same kind. Pulling before the push was rejected: a scoped leaf follows no closed head, and its
hub may lag.

**A first version failed** under another tester. It used the catch-up that a first tip needs, so `push` waited for unrelated bulk uploads, for ever beside a
recovering hub, and 2 s for each commit while two hubs were down. The leader now waits only for the small lane of the hubs that answer. That version also took a
closed merge for a close of every fork in it, and dropped such a commit without a notice.

**Cost.** The wire protocol changed. Such a landing takes one more round trip between the hubs. A close counts as later than the landing if only hubs that do not
answer hold it, since a majority must suffice to land, or if it was pushed with bulk data that is still in transit. Not measured.

**Open, and no fix keeps the other promises.** Two hubs acknowledge a close, and three of five suffice to land, so the two sets need not meet. If the two then die, the other three
have received the same messages as in a run without the close, in which they must land. Either a close would need a majority, or a landing all hubs but one.
`delayed_landing_does_not_land_a_commit_that_only_dead_hubs_know_to_be_closed` is the expected failure.

**A second attempt** made a delayed landing wait for all hubs but one, by dropping `has_reachable_pushes` from the result of a partial `CatchUp`. The closed commit then did not land. But while any two hubs
were down, no `push` and no deferred write landed, and three tests of that failed. That takes an ordinary fault, where the bug takes two hubs that fail before they pass one push on, so it was undone.

**Tests:** `unintended_landings::implied::push_does_not_land_a_fork_that_another_agent_has_closed`, and
`push_lands_a_fork_although_another_agent_has_closed_a_merge_of_it`; the tests `landing::protection::delayed_landing*` in weir-sync.
