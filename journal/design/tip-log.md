# The tip log: library, file, timers and rebuilds

## The problem

Protected branches need consensus among hubs that already run in a deterministic simulator. We wanted 2,000 landings a second, a new leader within about half a
second, and no further process for an operator to run. [restarted-voters.md](restarted-voters.md) covers rollbacks.

## The library

| | `raft` 0.7.0 | `openraft` 0.10.2 | `omnipaxos` 0.2.4 | `noraft` 0.7.1 |
|---|---|---|---|---|
| Without I/O or a runtime | Yes | No | Yes | Yes |
| Pre-vote, learners, ReadIndex, transfers | Yes | Yes | No learners or reads | Learners only |

Only `raft` has both. It draws its election timeout from the thread's generator: by default 0 of 200 seeds replayed identically, and 200 with the timeout set before each
tick. Its protobuf dependency has an advisory for unbounded recursion, so messages and configurations use weir's own encoding.

## The file

The store's log cannot be truncated, and carries bulk data, so the tip log has its own file. The state is one record for each branch, which is so small that compaction
rewrites the whole file. The same rewrite serves after a start and after a failed fsync, so there is no other repair path.

`weir-bench tip-log`, with 12 hubs on one disk and 2,000 proposals a second, in alternating runs on a loaded machine:

| File | Commit p50 in ms | p99 in ms |
|---|---|---|
| **Filled with zeros first** | 4.0, 2.1, 1.7 | 13.4, 6.8, 6.1 |
| Extended by each append | 2.6, 2.1, 2.0 | 7.8, 39.4, 32.8 |

We expected the zeros to lower the median, and the noise hides any such gain. They had the better p99 in two runs of three, and appends cannot meet a full disk, so we kept them.
At 50,000 a second, 250,000 proposals shared 514 of the leader's fsyncs, with a median of 37 ms. The log is not what limits landings.

## Timers

An election needs a pre-vote, two fsyncs in sequence and one commit, which is a few milliseconds. The rest is the time to notice. These are the times from the signal until
a `weir push` that started then had landed, in seven runs each, with a load average of 55 on 32 cores:

| The leader gets | How it is noticed | 3 hubs: median, worst | 12 hubs |
|---|---|---|---|
| SIGSTOP | 300 to 425 ms of silence | 362, 429 ms | 296, 353 ms |
| SIGKILL | Its connections close | 92, 454 ms | 58, 72 ms |
| SIGTERM | It transfers its leadership | 52, 127 ms | 58, 98 ms |

Short timeouts invite needless elections, so missed ticks are skipped, heartbeat responses do not wait for a flush, and a leader steps down after a second without a majority
instead of the library's 250 ms. Neither cluster changed its term in 30 idle seconds under that load. An fsync can outlast the timeout, so each failed term doubles it.

## Forming a group

No configuration may have one voter, so a group cannot start from one hub and grow. A coordinator collects every member's consent instead.

- We first kept a consenting hub's id only in memory. The simulator showed that a plain crash then counted as a lost disk: in 7 of 4,000 runs, one real rollback on top of that needed a rebuild.
  Founding with two voters would have avoided it, but two voters tolerate the least. The id is now stored before the consent.
- We first abandoned an uncommitted group as soon as any founding voter was lost. One schedule of 12,000 then discarded a log that the group still needed. Now a majority must be lost.
- We first asked only members. Two of 300 schedules confirmed a stale tip, with a second group beside the first. Draining hubs now report too.

A hub takes a new id for each start of a coordinator, so that it is a founding voter of one group at most. That rule discarded ids that a group still needed, and about 1 in 2,500 simulator
runs with rollbacks asked for a rebuild after one rollback. A renewed id looks like a lost disk, so the rollback was the second loss. There were two causes:

| Trace | Rule now |
|---|---|
| A hub consents and is paused. The coordinator commits with the third hub, is rolled back, and asks again with a new nonce. Only a restarted hub waited for its peers before it renewed, and it accepted reports from before the group | A hub that has consented renews its id only once every peer has answered a probe sent after the new request, and none has a log |
| A hub consents and restarts. It has forgotten the nonce, so it renews its id for the same coordinator, which meanwhile forms the group with the first consent | The nonce is stored with the id, and the hub repeats its consent. One nonce forms one group at most, and a loaded id still needs a lower bound |

Fresh reports alone would not repair the second trace, because no hub has a log yet. We did not try deriving the id from the nonce: an emptied disk would get its old id back without a bound.
The cost is a further round of probes, between all members, if the coordinator restarts while a group forms. With both rules, 10,000 rollback runs, 3,000 data-loss runs and the 12,000 schedules pass.

Two of 40,000 `landing` seeds stalled when the coordinator lost its log within 55 ms of forming the group. In 80106655 only a learner had received the founding state.
Its copy kept the others from abandoning the group, yet a learner does not campaign. Now only a voter's copy counts, which repairs 80109106 too.

## Changing voters

A voter counted as reachable for a second after its last message. An end-to-end test cut one hub off and removed another at once, and the leader left a group of itself and the absent hub.
Now both the old and the new majority must answer after a change is planned, which costs one heartbeat.

`remove-hub` is also how an operator releases a hub that has lost data and waits for a dead peer. That must work without a majority, since pushes depend on it, and there a
waiver would be unsafe. So in that one case the command rebuilds the group. A rebuild at first used only committed tips, which would drop a landing whose commit the survivor had not yet learned.
It now takes the newest surviving log, unless a stored tip contradicts it.
