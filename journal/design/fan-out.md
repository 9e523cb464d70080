# Getting every push to 3,000 leaves

## The problem

83 pushes a second must reach 3,000 replicas on 100 machines. On paper a hub's egress was the limit: 250 leaves, 21 MB/s for each KB in a
push. We built three shapes and ran them on the same traffic. [full-replica-handoff.md](full-replica-handoff.md) has the method and the
figures; these are handoff p50 / p99 and acknowledgement p50 / p99 in ms, one run each unless a range is given.

| Code | Direct feeds | One relay a machine | One leaf a machine, with worktrees |
|---|---|---|---|
| The baseline, on a sixth of the machines | 627 / 36,214; ack 11 / 131 | | |
| Cheaper delta verification | 121 / 641; ack 35 / 126 | 62 / 292; ack 7.4 / 33 | |
| Paced feed, faster merges, overlapped journal fsync | | 51 / 256; ack 6.2 / 23 | |
| Randomized maintenance, yielding verification | 50–51 / 273–382; ack 6.1–6.4 / 24–29 | 45–54 / 222–302; ack 5.6–6.3 / 17–41 | 42 / 133; ack 6.2 / 26 |

The first row is not comparable: 16 machines made all the pushes, so each did six times the handoffs, and its agents diverged faster. Rows
after it each add several changes, which we could not afford to run singly on 112 machines; the single effects that we did measure are in
[leaf-feed-cost.md](leaf-feed-cost.md) and [feed-and-lanes.md](feed-and-lanes.md).

## What we learned

**Bytes were never the limit; packets were.** A push is 5.6 KB on the feed, merges included. With unpaced direct feeds the acknowledgement took
35 ms at the median, against a roofline of 5, although the hub's cores were half idle: 20,000 small writes a second queued in the hub's network
path, and pushes queued with them. Relays cut that by 30, and the median fell to 7.4 ms.

**Pacing did for direct feeds most of what relays did.** Sending an idle leaf one write every 50 ms took the direct acknowledgement from 35 ms to
6. We had expected relays to be necessary for a handoff p99 of 400 ms. They are not, though they still lower the tail, and they cut a hub's egress by 30.

**What remains is the 30 copies on each machine.** A relay saves the network, but each leaf still verifies and fsyncs. One shared leaf halves the
handoff's p99, takes the local fsync's p99 from 23–32 ms to 8, and carries 30,000 pushes a minute where relays saturate between 10,000 and
15,000. So the fsync's tail comes from sharing the disk with 29 other logs.

**A burst of ten times the peak** for 5 s, with relays and the code of the third row, gave a handoff p99 of 7.4 s, with no failure and no wrong
checkout.

## What we chose

All three stay, since they are deployments of one code path: a relay is a leaf that serves its feed, and worktrees are trees on one leaf.

- **Direct** is the default of `clone`. It needs no knowledge of the machine, and meets the handoff's target.
- **Worktrees** are best wherever agents may share a store.
- **Relays** are for sandboxes that need a store of their own.

These runs verified a leaf's feed on one core; [parallel-verification.md](parallel-verification.md) has what replaced that.
[handoff-tail.md](handoff-tail.md) compares the three shapes again after that and later changes.
