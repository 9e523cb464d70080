# `push` landed a fork that had been closed

**Found by** two independent testers (models).

**How it showed.** After `close ID --push`, the next `weir push` in the tree that had made ID landed it: on a scoped leaf, on one that had not pulled, after an
upgrade, and on any leaf if the closed head was a descendant.

**Cause.** The leaf looked for a closing child in its own store, and the leader landed any source.

**Fix.** A landing request has a kind. For one that an earlier write implies, the leader catches up with the other hubs, and refuses a source that is closed,
itself or through a later commit. Deferred HTTP writes use the same kind. Pulling before the push was rejected: a scoped leaf follows no closed head, and its
hub may lag.

**Cost.** The wire protocol changed. Such a landing takes one more round trip between the hubs, and 2 s more while two are down. A close that only unreachable
hubs hold counts as later than the landing, since a majority must suffice to land. Not measured.

**Tests:** `unintended_landings::implied::push_does_not_land_a_fork_that_another_agent_has_closed`, and
`delayed_landing_is_refused_for_an_acknowledged_close_that_the_leader_lacks` in weir-sync.
