# How long a read waits in a site that is cut off

## The problem

A leaf asks a lagging hub for heads only after it has tried the others. If eight of 12 are silent, that took their connection timeout: 6 s for every `pull` or read by name of a leaf without a daemon.
No timeout tells a silent hub from a distant or busy one that has newer commits. And after those 6 s, a read by name gave the site's answer without a word.

## Options

These were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Dial all hubs at once | The connection timeout remains: 5 s |
| A shorter timeout for every lagging hub | A hub lags when the cluster is busy, which is when the others answer late too |
| Store the result of the last search on the leaf | The first command, and one in every 30 s, still waits |
| A flag in the hub's welcome for "no majority" | Leaves of 0.5.0 reject another value, and hubs of 0.5.0 do not send it |
| **Ask the lagging hub to confirm the tips** | Chosen. Every release rejects that at once if it reaches no majority, and a hub that is only slow does not |

After a rejection, two nodes have found the same hubs silent. The leaf then dials all of them at once, and reads from its own hub after 700 ms. The search goes on, so a daemon still moves to a hub that answers later.
A read by name from a hub that lags or is cut off now says that the branch may be outdated, as `pull` already did.

## Result

In virtual time, with four of 12 hubs in the site, a first pull took over 5 s and now takes under 0.9 s. A leaf that reaches one outside hub, with a round trip of 200 ms, still reads from that one.

**Cost.** If the site's hubs are cut off but its leaves are not, and every outside hub needs over 700 ms for a handshake, the first read has the site's answer and that notice.

**Tests:** crates/weir-sync/tests/protocol/landing/minority.rs, and `partitions::reads_in_a_minority_say_that_they_may_be_outdated`.
