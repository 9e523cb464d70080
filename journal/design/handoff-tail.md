# What is left in the handoff's tail

Figures are from 112 machines, as in [full-replica-handoff.md](full-replica-handoff.md), in ms.

## Two releases

These are different machines on different runs, not an alternation, so small differences mean nothing. The alternated comparison is in
[baseline.md](baseline.md).

| | 0.1.0 | 0.2.0 | What changed |
|---|---|---|---|
| Handoff p99, relays | 222, 270, 302 | 215, 228, 231 | |
| Direct | 382, 273, 317 | 200, 275, 273 | |
| Worktrees | 133 | 93, 105 | |
| A merge on the sender, p99 | 320 | 147, 166 | [diverging-agents.md](diverging-agents.md) |
| Finding a commit's changes, p50 | 1.2 | 2.1, 2.7 | The price of an exact watcher: [finding-changes.md](finding-changes.md) |
| After a hub is paused or cut off | 448 to 1,222 | 283 to 861 | [failover.md](failover.md) |
| 30,000 a minute | 406 | 213 | [parallel-verification.md](parallel-verification.md), and the merges |
| 50,000 a minute | 11,248 | 3,321 | The same |
| A burst of ten times the peak, 30 replicas a machine | 7,400 | 9,127 | No gain: 30 replicas need more cores than the machine has. One run each |

## Measuring the propagation

We had only an upper bound of 72 to 111, which contained two process starts and two hops of the load generator, and we suspected that the true
figure met the target. It does not. Measured directly it is 65 to 77 on the same workload, so the bound was nearly tight. The reason is the paced
feed: a receiver usually gets the commit because it starts to wait, and that comes after the acknowledgement and its own process start.

| Way to time it | Verdict |
|---|---|
| Subtract stages from the handoff | The old bound |
| A probe that waits on the receiver in advance | Rejected: waiting turns the pacing off, so it would measure another system |
| **A debug log line on both leaves, with clocks corrected by the shortest of 30 round trips, before and after the run** | Chosen. The error bound was 0.8 to 1.6 for the median machine, and at most 3.0 |

## Whose tail it is

We grouped the slow samples by machine and by hub.

| Run | Propagation over 50 | Of those, on the worst receiver | Acknowledgement over 20 | Of those, on the worst hub | Propagation p99 | Without that receiver |
|---|---|---|---|---|---|---|
| Relay | 77 | 29 | 65 | 35 | 68 | 51 |
| Direct | 79 | 20 | 36 | 14 | 65 | 58 |
| Relay | 101 | 17 | 69 | 36 | 77 | 67 |

The receiver was the same machine each time, and it lost 45% of its CPU time to its host. One machine in a hundred is 1% of the samples, so it
alone moves a p99. We left it in. The hub was a different one each time, and the one that we inspected took twice as long for each flush as its neighbour.
Neither explains the whole miss. With one leaf a machine on the same machines, both targets were met in both runs, so the rest is the 30 logs on one disk.

Not built: sending a push to a second hub when the first is slower than usual but not silent. It would address about half of the acknowledgement's tail, at the price of
duplicate batches that every replica stores.

## A workload with a steady state

Diverging agents have none: at 50,000 a minute a checkout is 24 files in the first 3 s and 1,959 after 18 s. That is a good stress, but it cannot show whether
weir itself slows down with time, and its "highest rate" depends on when the run stops. So agents can now start a new task when theirs has touched 200 files.
We chose 200 before any run, as about the divergence that the 60 s runs reach, and tried no other value on real machines. It is an easier workload, so the docs give both.

Over 240 s the p99 of each 20 s stayed between 161 and 270 once tasks had reached their size, with no trend. At 50,000 a minute it was 123 to 129, where
diverging agents had 3,321. So what stops the diverging run is the size of checkouts and merges, not the push rate.

## Our own mistake, twice

We filled the pushing machine's disk in the large-push test again, having forgotten that a leaf stores its own push twice
([large-pushes.md](large-pushes.md#holding-the-feed-on-twelve-hubs)).
