# A 1 GB push on real links

## The problem, and how we knew

In virtual time, where each connection has its own bandwidth, the bulk lane and its ring looked finished. On real machines (12 hubs, 100
leaves, 5,000 small pushes a minute) a 1 GB push took 39 s: 26 MB/s on links of about 100. A hub's counters showed why. It had received 1.2 GB
and sent 13.8. The copy that the acknowledgement waited for shared the hub's link with eight leaves' copies, and TCP divided it evenly. The
pushing leaf also took its hub for slow after 2 s, and moved to another.

## The first answer: a throttle

| Option | Verdict |
|---|---|
| A fixed rate limit on the bulk feed | Rejected: clones use that feed, and no one rate suits every link |
| Hold the bulk feed until the burst ends | Rejected: a continuous import would starve it |
| **While a burst of over 16 MiB is arriving, feed one batch every 100 ms** | Chosen, and since replaced. A hub with one or two leaves is exempt, so that a small cluster still pipelines |

The same push then took 16.9 s, 59 MB/s, with no failover. That is one run before and one after, on different machines; reading the file took
6.7 s in the first and 4.9 s in the second, and overlaps the transfer.

## What it did not fix

The throttle ends when data stops arriving at a hub, not when the next hub has it. If one hub of the ring lags, its predecessor returns to
feeding its leaves and the ring gets a tenth of the link. Twenty seconds after the acknowledgement, 73 of 100 machines still agreed with their
hub on a visible set that differed from the other 25's, which we take to be the one without the large manifest. Two leaves of one hub had not
caught up after the benchmark's 60 s wait, and it reported that as a failure to converge. 9 GB for each hub needs 75 to 110 s on those links,
so it is within the stated limit of P5. We did not keep the machines long enough to see those two finish; in the earlier run every node had
the file when we looked, three minutes after the acknowledgement.

Others' acknowledgement p99 also rose to 36 ms during the push and 85 ms afterwards, against a target of 20.

## Link or disk? Both

We took 4 hubs (4 cores) and 16 leaf machines (2 cores), and first measured the machines without weir.

| One machine sends to five, with in flight | MB/s | A ping beside it, p50 / p99 ms |
|---|---|---|
| Nothing | 0 | 2.3 / 3.9 |
| 512 KiB in all | 192 | 1.8 / 4.4 |
| 2 MiB in all | 412 | 2.6 / 7.3 |
| 24 MiB each, our credit window | 510 | 5.2 / 15.7 |

These links were five times as fast as those of the large cluster, so we capped each hub at 800 Mbit/s. The cap's queue is deeper than the
large cluster's was: the old code is worse here than there.

An fsync of 1 MiB took 7.7 ms and one of 4 KiB 2.5 ms, on a growing file. We believed that a flush held about 1 MiB of bulk data. A trace
showed 4.7 MB and 14 to 25 ms: a flush takes at least one batch, and the command line ended a write at 4 MiB of *content*, which is 1 MiB
only if it compresses. A write now also ends at 1 MiB of payload, and a hub's bulk flush takes 3 to 5 ms.

## The second answer: one paced flow

| Option | Verdict |
|---|---|
| Keep throttling while the ring's successor is behind | Not built. It leaves the link idle or full, and does nothing for the queue |
| Socket options (a low-priority congestion control, `SO_MAX_PACING_RATE`) | Not built. They act on one connection, and the problem is the sum. The simulator could not run them |
| A total window of bytes in flight, as in LEDBAT | Not built. Credit returns only after a batch's fsync, and a batch is several times the 230 KB that the link holds. Receipts for parts of frames would be a new message, which released nodes refuse |
| **A total rate, set by probes on the small lane; hubs first, clients in turn** | Chosen. A probe is an existing message, so old and new nodes work together |

Priority needs the pacer: only if the node sends no more than its link carries does its order of sending decide anything. Connections take
turns by whole frames. With turns by bytes, every connection would always be inside a frame, and the uploader's acknowledgements would wait
behind its own copy of the feed.

A 600 MB push, beside 2,000 agent pushes a minute. Each row is one run, with 300 to 900 samples for each percentile. The runs alternated, and
the machines grew noisier meanwhile. The mixed rows run released and new binaries together.

| Hubs | Uploader | Push, s | On all hubs, s | On all leaves, s | Others' acknowledgement during the push, p50 / p99 ms | During the feed after it |
|---|---|---|---|---|---|---|
| Old | Old | 12.8 | 13.6 | 37 | 35 / 108 | 81 / 212 |
| Old | Old | 14.1 | 20.4 | 38 | 29 / 90 | 72 / 162 |
| Old | New: smaller writes, its own pacer | 10.7 | 11.6 | 39 | 11 / 67 | 105 / 277 |
| New: the pacer | Old | 10.8 | 11.5 | 44 | 11 / 23 | 6.7 / 27 |
| New | New | 12.1 | 12.7 | 39 | 9.3 / 18 | 7.4 / 18 |
| New | New | 16.4 | 22.9 | over 47 | 11 / 26 | 9.3 / 31 |
| New | New | 11.8 | 14.3 | over 47 | 12 / 26 | 9.1 / 23 |
| New | New | 11.1 | 17.8 | 46 | 9.6 / 23 | 8.2 / 44 |

Before the push it was 5 to 7 / 10 to 17. The hubs' pacer is most of the gain, and all of it during the feed. The rows with a new uploader
differ in its target delay (5, 8, 8 and 8 ms), and none has the jitter rule or the read-ahead below. Without the cap, a push took 15.9 s with
the old code and 29.4, 10.6 and 9.8 s with the new. We have no trace of the uploader for the slow one; its hub was idle and received 20 MB/s.
Other traces showed the uploader idle for 40 ms at a time while it read its outbox one write after another, so it now reads eight ahead.

In two runs our script removed the leaves before they had converged, and the leftover processes spoiled the next two, which are omitted.

## The rate controller, and five wrong versions

1. **Increase and decrease by delay, with the base taken from the last 2 s.** In a fluid model of a 12 MB/s link the queue reached 105 s: a
   rate, unlike a window, does not stop when answers stop, and the queue became the base. An overdue probe now holds sending at the minimum.
2. **Two probes in a row over 2 ms.** On real machines the minimum round trip was 1.7 ms and the median 3.2, with no queue at all. Hubs
   used 10 to 70 MB/s of 100. Now three probes must agree, and the rate stays above 0.9 of the best 100 ms that recently left no queue.
   Hubs then used 72 to 90.
3. **Keeping the rate between bursts, and growing by up to 25% a probe.** Short bursts never built a queue, so the rate reached 931 MB/s and
   the next large push began with a round trip of 108 ms. Now it restarts after 2 s, grows by at most 10%, and stays under twice what was sustained.
4. **One target for hubs and leaves.** The uploader's probe is answered through its hub's queue, which that hub keeps near its own target.
   The push yielded to the feed: 30 MB/s with a target of 3 ms, 49 with 5. With 8 ms the pacer was no longer its limit.
5. **A fixed target.** One hub, while busy receiving, fell to 26 MB/s with a median round trip of 4.7 ms that no rate would have lowered.
   That is why the last rows above are slow to reach all hubs and leaves. We replayed its round trips over a modelled link of 100 MB/s:

| MB/s, and the queue's p99 in ms | A quiet hub | That hub | Its noise × 1.5 | × 2.5 |
|---|---|---|---|---|
| A target of 2 ms | 96, 4.3 | 57, 0 | 15, 0 | 9, 0 |
| The base raised by half the jitter | 98, 6.5 | 93, 4.9 | 66, 0.1 | 10, 0 |
| A target of at least 1.25 × the jitter | 96, 4.4 | 84, 2.7 | 83, 3.8 | 70, 5.0 |
| 1.5 × | 97, 5.8 | 93, 5.2 | 93, 9.9 | 87, 16 |
| 2 × | 98, 10 | 97, 10 | 97, 14 | 97, 33 |

Jitter is the mean second difference of the round trips, to which a steadily growing queue adds nothing. We took 1.4. Three runs of the
final code, with the read-ahead, on fresh machines of the same kind and so not alternated with the old code:

| Push, s | On all hubs, s | On all leaves, s | Acknowledgement before the push, p50 / p99 ms | During it | During the feed |
|---|---|---|---|---|---|
| 11.7 | 12.4 | 40 | 6.3 / 12 | 12 / 34 | 6.6 / 19 |
| 10.2 | 11.6 | 38 | 6.4 / 11 | 11 / 35 | 7.0 / 20 |
| 12.4 | 16.2 | 40 | 7.0 / 12 | 11 / 24 | 7.3 / 19 |

## Holding the feed, on twelve hubs

Back on 12 hubs and 100 leaves, the pacer fixed the ring: every hub had a 1 GB push within 1.5 s of its acknowledgement, and every leaf within 20 s. But the
push ran at 43 MB/s where the old throttle had reached 59, and others' acknowledgement p99 during it was 86 ms where it had been 37. These machines' links
carried about 400 MB/s, four times what we saw then, so the two are not alike. With that much room each hub fed all eight leaves while the push arrived.

We guessed that the feed slowed the push, and tried a limit: while hubs are being sent over 8 MiB in half a second, clients together get no more than hubs do.
It is the commit "Try holding clients' bulk feed while a large push passes through". Only the hubs ran it, and the runs did not alternate.

| | Push, MB/s | Acknowledgement p99 during it, ms | In the time after it | Last leaf after the acknowledgement, s |
|---|---|---|---|---|
| The pacer | 43, and 46 with no other load | 86 | 40 | 8, 20 |
| Holding the feed | 52, 44, 37 | 30, 37, 51 | 69, 69, 83 | 47, 41, 38 |

The guess was wrong about the rate, and the limit only moves the tail from the push to the feed after it, which then lasts longer. We reverted it. The rate fell
with each push, while the pushing machine's disk filled: a leaf stores its push in its outbox and again from its feed, so three pushes took its last 5.4 GB.
That machine's samples were lost, and two handoffs to it failed with `disk_full`. Two copies on a disk of 100 MB/s would allow 50 MB/s, which is about what we
see, though holding the feed should then have helped more. The next step is to trace the uploader, and to store its own batches by reference.

## What it costs a clone

`catch-up large --pushes 150` (630 MB, loopback), on one commit with the pacer's minimum rate made unlimited or not. Six alternating runs, on a
machine with a load average of 30 to 50; in seconds, median and range.

| | Unpaced | Paced |
|---|---|---|
| An empty hub | 2.4 (1.6 to 3.5) | 2.1 (1.7 to 3.5) |
| A clone | 2.5 (2.0 to 2.6) | 2.8 (2.4 to 3.0) |

In a trace the rate passed 400 MB/s within 0.12 to 0.25 s and then stayed above what the receiver took, so we take the clone's loss for a fixed cost of starting.

## A commit behind another worktree's gigabyte

Worktrees share an outbox, which was first in, first out in each lane. Worse than we knew, the lane followed the leaf's burst, so any commit over
128 KiB went behind the gigabyte too. Tagging writes with their command would not show which commit needs which chunks; their references do. So a
write with a manifest now counts towards a burst of its own, and a commit whose unacknowledged writes total at most 64 MiB alternates with the
older writes. Shortest first was the alternative, but a long import would then starve a large file. In virtual time on 20 MB/s links, with 80 MiB
queued (4.2 s), a commit of 300 KB is on every hub within 0.2 s and one of 3 MiB is acknowledged within 1.05 s.

## A flush of their own for small pushes

Four hubs of 4 cores, capped at 1 Gbit/s each way. One scoped leaf pushed 1 GB of random bytes, while eight leaves on another machine made 40 commits a second.
Their time is that of the whole `commit --push` through the socket API, and was 8 to 10 ms at p50 and 17 to 23 at p99 without the large push.

A small push waits for the bulk flush in progress, and its own flush then holds the next megabyte too. With the hubs' data on tmpfs, its p50 stayed at 10 ms,
in one run in which the large push reached only 45 MB/s. So we guessed that the second wait was half of the loss, and let bulk data join only a flush that starts at once, and not
the one after another bulk flush. It is the commit "Give small pushes a flush of their own after one with bulk data".

| Alternated | The large push, s | Others' p50, ms | Others' p99, ms |
|---|---|---|---|
| Shared flushes | 14.4, 11.8, 17.3 | 13.4, 13.6, 13.3 | 33, 30, 43 |
| Separate flushes | 12.1, 11.4, 12.8 | 14.4, 15.5, 13.7 | 40, 40, 59 |

The guess was wrong: the others were slower in every pair, and the large push faster. The tmpfs run may have gained from its lower rate, and not from its disk.
The others matter more, so we reverted it. A second log for bulk data would remove the first wait too. It changes the stored format, and was not built.

## What remains

- The acknowledgement's target of 20 ms is still missed while hubs receive the push. An acknowledgement then waits on two hubs for an fsync of 3 to 7 ms that is in progress (12 to
  20 at p99), and for its own, which holds bulk data too.
- A hub uses the first answer of three peers, so it does not see a queue in front of one slow receiver. Uncapped, the slowest hub's own
  acknowledgements took 15 / 49 ms while the ring filled its link, and the others' 6 to 8 / 20 to 41.
- Other leaves get bulk batches in log order, so the 3 MiB commit reaches them after what their hub already has of the gigabyte.
- A hub still sends one copy for each leaf. The last leaf had the push after 38 to 40 s, against 37 to 38 unpaced.

## A failed attempt at the measurement

One run filled the pushing machine's disk by our own mistake. The commit was refused with "the disk is full", that machine's agents failed
their pushes, and its leaf stopped following. Its daemon resumed by itself when space returned. The run also showed a flaw of the load generator:
it expected a failed commit's new files to be gone after `checkout --force`, which rightly keeps untracked files.
