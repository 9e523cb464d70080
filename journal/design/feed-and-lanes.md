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
| Both (the first default) | 24 | 6,549 | 7.8 / 8.6 ms |

We built the fsync delay first. It does nothing for wake-ups or for the hub, and adds nothing once the feed is paced. It stays
for relays and scoped leaves, which are not paced. A waiter pays one round trip to release its batches, and must verify up to
four of them first; virtual time does not charge for that.

With real processes and a 100 ms interval, a leaf's CPU time was 42, 99 and 115 ms a second against 57, 158 and 119 unpaced.
But the machine's load average was 40 to 60, and latencies varied eightfold between equal runs, so that shows only the direction.
We had guessed that wake-ups were most of a leaf's cost. The profile showed verification instead: rebuilding delta bases and
hashing. So we took 50 ms rather than 100, which keeps most of the gain with half the backlog in front of a waiter.

### The pace, with real processes

Once verification was cheaper, a profile put about half of a passive leaf's time in wake-ups and fsyncs, so we ran the comparison that we had
skipped. Four passive leaves followed one hub side by side on a busy machine, at 5,000 pushes a minute, three times:

| Interval; fsync delay | CPU time of a passive leaf, µs a push |
|---|---|
| None; 20 ms | 835, 966, 1,127 |
| 50; 20 ms | 557, 698, 867 |
| 100; 60 ms | 425, 540, 702 |

Then on an idle machine: 30 leaves with a relay and 8 agents on 4 cores, making 900 of the 5,000 pushes a minute. Hubs and the other agents had
other cores, and tmpfs. Each run has about 250 handoffs, so a p99 is nearly a maximum. Times are in ms.

| Interval; fsync delay | Use of the 4 cores, % | Local fsync p99 | Receiver's wait p50 | Handoff p90 | Propagation p50 | Propagation p99 |
|---|---|---|---|---|---|---|
| None; 20 | 40, 36, 37 | 11, 10, 11 | 0.8, 0.7, 0.7 | 50, 36, 37 | 8.2, 6.6, 6.7 | 27, 20, 23 |
| 50; 20 | 37, 28, 31 | 10, 5.5, 11 | 2.1, 1.6, 1.8 | 42, 30, 42 | 8.4, 6.4, 7.8 | 47, 20, 36 |
| 100; 60 | 28, 26, 24 | 5.3, 8.4, 5.4 | 2.2, 2.1, 2.1 | 37, 31, 36 | 7.4, 6.9, 6.9 | 56, 34, 71 |
| 50; 20, before composed deltas | 33, 30, 28 | 11, 8.1, 20 | 1.6, 1.7, 1.6 | 39, 37, 34 | 6.9, 7.0, 6.8 | 27, 41, 43 |

The cheaper verification does not show here, with these short chains. We had already made 100 ms the default on the first table, reasoning that a
waiter releases its batches at once. **That overlooked the receiver that starts to wait late,** for which the interval alone decides the propagation time. Its tail
follows the interval, while the waits hardly change.

So a leaf now has two paces: 40 ms within a minute of a push or a wait, and 100 ms otherwise. Idle leaves give the processor and the disk back,
and a leaf with a working agent has 10 ms left of the propagation target's 50 to verify and fsync. The fsync delay is 20 ms again, so that it never adds to the pace.
This combination was tested in virtual time only. Where every leaf has a busy agent, it costs somewhat more than 50 ms did.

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
