# Feeding 250 leaves from a hub, beside 1 GB pushes

Figures are in virtual time (2 ms round trips, 0.5 ms fsyncs) from `crates/weir-sync/tests/protocol`, unless they say
otherwise. Those without a switch came from changing the one line and running the test again.

## Wake-ups on leaves

83 pushes a second to 34 leaves on one machine are 2,800 wake-ups and fsyncs a second on one disk, nearly all for data that
nobody is waiting for. On the hub they are 21,000 writes a second.

| 250 leaves, 83 pushes a second | fsyncs a second on a leaf | Sends a second on the hub | Handoff p50 / max |
|---|---|---|---|
| Every batch at once | 83 | 21,239 | 10.0 / 10.0 ms |
| The leaf delays its fsync by up to 20 ms | 50 | 21,239 | 7.6 / 14.5 ms |
| The hub holds an idle leaf's batches for up to 50 ms | 24 | 6,549 | 7.7 / 8.2 ms |
| Both (the default) | 24 | 6,549 | 7.8 / 8.6 ms |

We built the fsync delay first. It does nothing for wake-ups or for the hub, and adds nothing once the feed is paced. It stays
for relays and scoped leaves, which are not paced. A waiter pays one round trip to release its batches, and must verify up to
four of them first; virtual time does not charge for that.

With real processes and a 100 ms interval, a leaf's CPU time was 42, 99 and 115 ms a second against 57, 158 and 119 unpaced.
But the machine's load average was 40 to 60, and latencies varied eightfold between equal runs, so that shows only the direction.
We had guessed that wake-ups were most of a leaf's cost. The profile showed verification instead: rebuilding delta bases and
hashing. So we took 50 ms rather than 100, which keeps most of the gain with half the backlog in front of a waiter.

## Bulk data

| 100 MB pushed, 6 hubs, 100 MB/s for each connection | Small handoff p50 / p99 | Copies that the first hub sends to peers |
|---|---|---|
| One lane | 25.5 / 46.2 ms | 5.0 |
| A bulk lane, sent to every peer | 8.0 / 13.0 ms | 5.0 |
| A bulk lane along the ring | 5.9 / 10.5 ms | 1.08 |

The model gives each connection its own bandwidth, so it understates the ring. With one 100 MB/s link, 11 copies would limit a
push to 9 MB/s, and a binary tree to 50. The ring costs latency instead, a store and forward at each hop.

A second connection was not enough. Four more things put bulk data in front of small pushes:

- **The fsync is shared.** A flush takes about 1 MiB of bulk data, or one batch if that is larger; the rest waits in its window.
- **The manifest overtakes its chunks.** It would be deferred everywhere, and every node would ask for chunks that are in flight.
  A write that references an unacknowledged bulk write now follows it in the bulk lane.
- **Size alone chose the lane wrongly.** The first commit of a 60,000-file tree is a long series of writes of just under 1 MiB,
  and a hub's log showed 135 of its 150 MB in the small lane. The lane now follows the burst.
- **A small delta can have its base in the bulk lane,** and everything later in its origin waits with it. We first waited 700 ms
  so as not to fetch a base twice, and such a commit took 782 ms. A duplicate blob is cheaper: at 100 ms it takes 182 ms.

## Memory

A subscriber has a credit window and no queue. That bounds one subscriber, and we overlooked the product: batches read from the
log are not shared, so 250 leaves that catch up together could hold 250 × 28 MiB. They now divide one budget, down to 256 KiB
each. With 30 subscribers that never read and a budget of 4 MiB, the hub sent 10 MB instead of 126.
