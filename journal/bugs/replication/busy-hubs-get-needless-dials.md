# Leaves made a connection for nearly every push while hubs were busy

**Found by** a model, in a run of 12,000 agents on 12 four-core hubs. Each hub made 21 to 34 handshakes a second for 34 pushes, and had up to 500 more clients than its 1,033. Three hosts withheld up to 31% of their CPU time.

**Causes,** by reading and in virtual time. The run's records do not give their shares.

| Cause | Fix |
|---|---|
| Hedged fetches ignored the signal that a hub is busy. A slow fetch was repeated on one hub after another, each of which encoded the reply again | A round ends if its source and the next hub are both busy |
| Each identity found out by itself that the next hub was as busy as its own | The leaf remembers that for 10 s, in which a busy hub's slowness causes no dial |
| After one identity had left a hub, each other dialed at its next push, although the hub answered that push at once | It dials only once its request has waited for 50 ms |
| A displaced identity dialed its first hub at nearly every use, and mostly could not move, since it had a push in flight | Identities no longer return by themselves. Idle ones reconnect to the hub at which the leaf has stayed for two minutes |
| An identity that became idle kept the connections that it had dialed until its next use | It closes them |

**Result,** in virtual time: six leaves of 30 identities push for five minutes to six hubs, of which two stall for up to 0.8 s every few seconds. The changes were not measured apart.

| Three seeds, about 1,500 pushes each | Before | After |
|---|---|---|
| Connections | 276, 339, 277 | 110, 151, 115 |
| Pushes that took over 100 ms | 1, 1, 3 | 3, 5, 5 |

**Cost.** An identity may wait 50 ms longer for a hub that another has left. While two hubs are busy, a leaf may miss a third that is not, for 10 s at a time. A silent, lagging or failed hub is left as before.

**Tests.** `identities_make_few_connections_beside_hubs_that_stall`, `a_slow_fetch_is_repeated_on_other_hubs_unless_those_are_as_busy` and `identities_return_to_the_hub_of_their_leaf_after_its_restart` failed before.
