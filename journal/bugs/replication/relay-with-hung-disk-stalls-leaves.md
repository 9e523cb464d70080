# A relay with a hung disk stalled its leaves

**Found by** an independent tester (a model). The relay's fsyncs did not return, and more than a credit window was pushed. `pull` on a leaf behind it timed
out, while `status` said `serving`.

**Cause.** A leaf left its relay only for silence or a reported outage, and the relay reported itself live as long as its hub's heartbeats arrived.

**Fix.** The leaf judges the feed itself. Every 5 s it asks its own hub for its vector. If by the next check a lane still lacks some of that, and none of the
lacking streams has moved, it takes the feed from its hub and returns after 30 s. That covers any cause, such as hung reads or a relay on the other side of a split.

**Rejected** on paper: a timeout on the relay's flush, which covers one cause; and leaving whenever the leaf is behind, which would move every clone off its relay.

**Cost.** One small request to a hub for each relayed leaf every 5 s. A stall lasts up to 10 s before the leaf leaves, and again after each return.

**Test.** `failover::a_leaf_leaves_a_relay_whose_disk_hangs_and_returns_afterwards`.
