# Asking again for what is missing

## The problem

A deferred manifest must be asked about without end (I8). But 200,000 of them may be unresolvable, they are replicated to 12 hubs
and 3,000 leaves, and most manifests that are deferred at any moment are only waiting for data in flight.

It helps to see how little these requests are for. Anything on any hub is in a stream, and anything new on a leaf is in its outbox,
so both arrive unasked. What remains is a client that pushed a manifest without its blobs, and the loss of several disks. So the
timed requests may be slow, as long as the likely holder is asked quickly.

## Options

Figures are in virtual time, from `crates/weir-sync/tests/protocol`, with 200,000 unresolvable manifests.

| | References a second from a hub | From a leaf |
|---|---|---|
| Backoff for each manifest, capped at 20 s | 15,360 | 5,120 |
| The same with a token bucket (chosen) | 1,600 | 6.7 |

Backoff alone is not a bound: its rate is the size of the set divided by the cap. (The first row is even held down by the page
size of a round.) With 250 leaves it would be 1.3 million lookups a second on each hub. We also considered a sweep with no state for
each manifest. It is smaller, but a new deferral would wait behind the whole set, and status could not give an attempt count.

The bucket's price is that a pass over 200,000 manifests takes a hub about four minutes. Three things keep that from mattering:

- Each backoff level has its own queue, and the levels take turns, so a new deferral is not behind the old ones.
- A sender that reconnects is asked for everything that it left, outside the budget. That heals in under 100 ms.
- A reply that brings something is followed by the next request at once. For a manifest that lacks 5,000 blobs, that takes 166 ms
  against 1.95 s on the timer.

It remains slow when the set is that large and the only holder is a leaf that did not send the manifest: the rotation must reach it.

## Not fetching what is in flight

During a 1 GB push, every node can hold a manifest whose chunks are on their way. We first planned for the responder to leave out
what it had already queued for the requester. That needs a map from each id to its batch, and misses data that is on its way from a
third node. The requester now postpones timed requests while bulk data arrives, for at most 10 s, and a reply is limited to about
1 MiB, which bounds the waste when it does ask. In the test of a large file, a hub and a leaf each receive under 3% more than the file.

## Read tokens

A hub also asks clients with read tokens, since one may hold the last good copy of a damaged blob. That is not a write: the hub takes
only the ids that it asked for, and a writer's manifest named those. It does not list such a client's manifests in a reconciliation,
which would be one.
