# The fleet under faults, and at ten times its size

## The questions

One host simulates six machines of the fleet. In the 10 s after a fault they have 20 handoffs, and the failed hub has at most one of their leaves. Three questions need real machines:

1. **Plain, 3,003 leaves:** what do the 250 leaves of a hub that is killed, paused, cut off, lossy or restarted wait for when they all move at once, and does every answer stay right? Each machine needs 12 GB of disk and its own two cores, so this takes 231 machines and 12 hubs.
2. **Shared, 231 leaves:** the same, with 13 identities behind each leaf, on this release's last build.
3. **30,000 agents on 1,000 shared leaves:** is the handoff's p99 within 1 s, also through those faults and a restart of every hub? A leaf with 30 trees needs about a core, so one host holds a fortieth of them.

[The cluster's page](../../docs/performance/cluster.md) has the figures. Each run was made once.

## 1. Plain

At b3ee75b0, no operation failed and no answer was wrong. The leaves' moves cost nothing that the noise did not hide: the acknowledgement's p99 stayed under 60 ms through every fault of one hub.
The handoff was limited by its own machine. One in 30 goes to a new clone, which took 14 s, and removing the old tree took 22 s; 141 of the slowest 150 ran beside such a clone.

We first blamed the rolling restart for a p99 of 25 s. But the checkouts grew by about 600 files and the machines' memory waits doubled 10 s before it began, as after a large landing, and the slowest spent their time in `git status`.

## 2. Shared

This build was 1ee71687 but for the few commits that landed during its rebase. It lacked the quiet connections. The faults again cost the landings under 0.3 s, and a restart of every hub 0.8 s.
The handoff's tail was that of [searches on starved machines](where-the-time-goes.md#the-third-table-a-cheaper-index-on-worse-hosts), with or without a fault.

## 3. Ten times the agents

**The first run, at 481743a6, collapsed before any fault.** After 26 s the round trip between hubs was 223 ms, and after 150 s there was no leader, while the agents' machines were 89% idle. We stopped it, and kept one hub's profile, sockets and metrics.
25 s after the load was stopped, the first leaf of each machine had no unacknowledged write.

| Finding on that hub | Change |
|---|---|
| 12,000 packets a second each way, the link's limit, at only 2 MB/s. We first took the small ones for fetches; they were pings and heartbeats of the trees' identities | [Quiet connections](idle-connections.md) |
| About 60% of the CPU time was walks for merge bases | [An index of landings](landing-index.md) |
| Those jobs starved the state machine's thread | [A lower priority for them](ten-times-the-agents.md#a-starved-state-machine) |

**The second run, at 278e9cbd with five cores for each machine instead of six, got further and still failed.** It landed 1,600 to 2,100 tasks a minute for 80 s, and kept its first leader until that was killed. A hub had 7,000 packets a second,
and a frame waited 10 ms for its state machine instead of 800. But the walks were still two thirds of its profile, hubs limited pushes from second 44 on, and after the leader's death at second 140 no successor lasted until all hubs restarted.
The cut-off was skipped, since there was no leader. The index has changed since, and the cluster's budget allowed no third run.

## What the next run needs

- A load generator that writes its record at a deadline. Each waited for its backlog, so both runs lost all their handoffs' times and answers.
- A test on one machine whose followers ask for merge bases, as trees do. It would have found the largest cause.
- An election that survives overload. Peers' frames share a queue with clients' frames, and a leaf repeats a missed query every 20 ms. Neither was changed, and neither is proven to be the cause.
- A load that rises in steps, so that one run gives the capacity instead of a failure.
