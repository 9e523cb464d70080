# A leaf with a relay kept a paused hub for 5 s

**Found by** a tester (a model). Meanwhile `checkout main` took an old tip, and `tag --list` omitted a tag, without a notice.

**Cause.** The leaf watched only the connection of its feed, which was the relay's. Tips and tags come from the hub.

**Fix.** It watches the hub as a scoped leaf does: with pings while it waits for something, and otherwise from one second after the last heartbeat.

**Cost.** Those pings. While its relay is down, such a leaf leaves a silent hub a second later than before if it waits for nothing.

**Test:** `a_leaf_with_a_relay_leaves_a_paused_hub` in `crates/weir-sync/tests/protocol/failover.rs`.
