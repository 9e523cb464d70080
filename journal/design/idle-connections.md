# The packets that 30,000 identities cost a hub

## The problem

A fleet of 1,000 shared leaves with 30 identities each, on 12 hubs, collapsed within 30 s and before any fault. Each hub's virtual network saturated at about 12,000 packets a second each way, at only 2 MB/s.
The round trip between hubs rose to 223 ms, and no leader stayed. The work itself needs a few hundred messages a second at each hub.

Two samples of `ss -ti` on one hub, and the code, showed what the rest was:

| Packets | Cause |
|---|---|
| 4,156 segments a second on 3,000 idle connections, each with its ACK | Each identity had two connections. Each had a heartbeat every second from the hub, and one every 5 s from the leaf |
| 5,318 segments a second on 350 busy ones, most of 32 bytes | Pings. A waiting identity sent one every 50 ms, answered or not. So a slower hub had more waiting identities, and got more packets |
| Not separated in the samples | Each identity was sent main's record every second (every 100 ms on a full leaf), a digest that it ignores, and every change of the hub's state or lag on both connections |
| 46,212 handshakes | Two for each identity and move. Following another identity away from a hub was free, however often |

The first guess for the small segments was repeated fetches. Their size, and their rate of 15 to 20 a second on a connection, are those of pings.

## The changes

The counts are from the protocol tests (`identities.rs`), in virtual time, for one leaf with 30 identities. They are not from a fleet.

| Change | Measure | Before | After |
|---|---|---|---|
| The bulk lane connects for the first bulk push | Connections | 62 | 32 |
| That, and quiet connections: a heartbeat every 15 s, no digests | The identities' bytes from the hub in an idle minute | 43,240 | 1,170 |
| | The leaf's messages in that minute | 756 | 156 |
| Branch records go only to the leaf's own connection | The identities' bytes during 50 landings in 10 s, with their heartbeats | 76,645 | 66 |
| The pause after a pong grows with the wait | The leaf's messages in 5 s, while every hub's flush hangs | 1,767 | 745 |
| An unanswered ping is repeated with backoff | The same in 2 s, while every hub is paused | 1,260 | 94 |
| An idle identity is not told of a fault until it sends a message | Not measured | | |
| From the third search on, an identity that still hears an avoided hub waits for the search delay | No effect in the fault tests, and not measured under overload | | |

An identity still gets the first record of each epoch, because its audit after a restore depends on the epoch of its own hub.

A hub of 0.5.0 ignores the capability bit. The leaf sees that in the Welcome, and keeps the short heartbeats and timeouts.

**The cost.** An idle identity no longer knows that its hub is silent, so its next request waits for up to 200 ms more, unless the leaf has left that hub or the push is hedged. A request that has waited for over 200 ms notices a silent hub up to 1 s later, again unless the leaf's own connection moves first.

## Too many lookups

Leaves also logged "more than 16 fetches are unanswered". A leaf sent each lookup of a branch or of merge bases at once, and a hub closes a connection with 32 unanswered requests. The leaf then sent all of them to the next hub.
In a protocol test, 100 concurrent lookups did not finish within 60 s. A lookup now waits while its connection has 12 unanswered queries, and all 100 finish on the same connection.

## What failed

Backoff from the first ping on the leaf's own connection made it leave a lossy hub later: with 5% loss, 7 of 32 runs had a request of over 0.9 s, against 4 of 32 with a ping in every tick.
That test varies much with any change of timing: 10 of 48 runs exceeded 0.9 s before this work. The own connection now backs off only after the failover timeout.

## What remains

The leaf's own connection pings while any of its identities waits for a landing: 10 to 20 pings a second for each leaf, or at most 1,700 at a hub with 83 leaves.
The identities of a leaf still choose their hubs one by one. One connection for all of them would remove the handshakes too, but needs a token on each request.
