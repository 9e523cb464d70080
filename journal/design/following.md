# How 250 leaves follow one hub

## The problem

On real machines a hub with 87 scoped leaves took 0.47 to 0.64 cores. The target is 0.4 with 250, and 50 µs for each follower and tip. Replies were already
cached deltas, so we expected the profile to show encoding. It showed thread wake-ups: 48% of the samples were in the kernel, most of them in
switches and wake-ups, and the largest function of our own had 2%.

So the roofline is a count of messages. At 500 landings a minute, the target allows 416 µs for each follower and second. A follower got
about ten announcements or heartbeats a second, and sent a query and a fetch at times of its own, each of which took a job.

## Options

| Option | Verdict |
|---|---|
| Push each run of tips, encoded once | The fewest messages: one a second. But a leaf would take artifacts that it never requested, and would need flow control and a way back onto the run after a pull. Not built |
| Fetch only on demand | Measured below. The wait's p99 is ten times as long, and the hub works more |
| **Announce the same tip to a fifth of the leaves at a time, and let them fetch** | Their requests are equal and arrive together, so one job answers all, and they share wake-ups. No new message, and tips use the same fetch as handoffs |

## What each change gained

100 followers of one hub, 6,000 files, `weir-bench following` on a machine with a load average of 40 to 100. The figure is that hub's CPU minus that of a hub without leaves, in
the last 40 s of one run, with the followers' pulls and handoffs. Rows 1 and 4 ran side by side, and so did rows 2 and 3.

| | µs for each follower and second |
|---|---|
| Start | 1,470 |
| Fetches name recent manifests (below) | 1,680: no gain, since a leaf gets only 1.5 handoffs a minute |
| And slots, with one job for equal queries and fetches | 690 |
| And no heartbeat every 100 ms | 390 |

A leaf needs quick news of a dead hub only while it waits, so it now pings then. A waiting leaf still leaves a paused hub within 300 ms. Another takes up to
1.5 s, where it took 350 ms. The other price is that, without a pull, `main` can mean a tip that is a second old.

Before, each waiting timeline query also read the timeline after every flush. With a quiet `main` and busy task branches that would be
20,000 reads a second (calculated). Queries with one cursor now share a read.

## The receiver's wait

| Cause | Fix |
|---|---|
| The p99 of 380 ms in the first two minutes of [the run on real machines](fleet-on-machines.md). We had suspected cold caches. Those daemons had been idle, and an idle leaf fetches no tip while `main` moves, so each agent's first command was probably a jump | The workload's agents pull before it starts |
| A task is often half a minute old. The hub sent its small baselines again, with new deltas from the tip's files back to their old versions, which the leaf had | A fetch names the leaf's last 2,048 manifests by 4-byte prefixes. The hub finds the ancestor that the leaf has, and the stored deltas then fit |
| The hub searched up to 100 known manifests for each entry of a collapsed baseline | It scans the smaller side of each pair |
| A fetch that overtook its hub's fsync got "not found", and waited 6 ms. Of 1,308 waits, 4% had a second request, and 32 of the slowest 40 | The hub holds a fetch of a manifest that it has stored, for up to 20 ms. Holding every miss would have added that to each hub of a round across a split |

These were not measured apart. We considered assuming that a follower has every older landing, in place of the prefixes. But it skips those that a collapse replaces between two fetches,
and each would cost a round trip.

With all 250 leaves on one 8-core machine, the wait did not improve: its p99 by minute was 16, 24 and 33 ms before, and 65, 30, 37 and 18, 32, 24 after the first
three fixes. There a slot makes 50 leaves verify and fsync at once, which we take for the cause but did not isolate. A fleet's machine has 13 leaves, on different hubs.

## Following against fetching on demand

[The results](../../docs/performance/following.md#following-against-fetching-on-demand) favour following in all but disk space. A follower's reply is shared, whereas each jump
is encoded for one leaf, and hubs keep no delta between distant versions. `Tuning::leaf_idle_timeout` of zero selects the loser.

## One fetcher for both kinds of leaf

A full leaf waited for its own hub, so a handoff across a split waited for the split to end. It now uses the scoped leaf's closure, hedging and deltas. Fetching at once would
download a large commit twice, or everything twice on a leaf that is far behind. So it fetches only what is still absent once it has all that its hub had.

## What the simulator had not reached

Its manifests are far below 16 KiB and its runs far below five minutes, so no seed had ever sent a patch or made a leaf idle. The profile `following` scales both down.
It found no violation, but one of its first 600 seeds converged at the last check of P5's 60 s. An idle leaf waited up to 30 s to jump, and up to 30 s for each
query about its heads. Those are now 24 and 6 s. The slowest of 6,500 seeds then passed the check at 53 s.
