# Noticing that a hub was rolled back

## The problem

A hub notices an old disk by its position file. A snapshot of the whole machine restores that file too, and then only a peer can tell. Until 0.2.0 a hub
with no sign of a loss waited 1 s for its peers and then answered, with or without them. We had written that down as a limit, and the simulator waived P3
for every such rollback.

The history checker made no such exception. In a run on real machines, a rolled-back hub started 0.25 s after a partition had cut it off. At the heal a
client reached it 0.23 s before the first peer did, and got a timeline without 24,862 manifests ([history-checker.md](history-checker.md#the-runs-for-020)).
Injected on purpose, the same fault also made the hub serve a revoked token. So the limit needed only a rollback and a slow network, and a machine that is
being restored is likely to have both.

## How long to wait

The simulator got a fault that restores the position file, a focus for it, and two oracles for the hub's first answer:

- **Every peer:** it shows again what it had shown and *every* peer had shown. This is what the chosen rule guarantees, and what the simulator now checks.
- **Any peer:** it shows again what was acknowledged or *any* peer had shown. This is P3 in full, and counts what a rule leaves open.

Each rule ran `weir-sim run --first-seed 29000000 --count 10000 --focus rollback`, which has 11,600 such rollbacks.

| A hub with no sign of a loss answers | Failing seeds, every peer | Any peer |
|---|---|---|
| 1 s after its start (0.2.0) | 221 | 313 |
| Also only once a peer has sent its vector | 0 | 28 |
| Also only once it has caught up with a peer | 0 | 28 |
| **1 s after it has first caught up with a peer** | **0** | **8** |
| Also only once it has caught up with a majority | 0 | 8 |
| Only once it has caught up with every peer | 23, all P5 | 23, all P5 |

- The second rule was our first plan. The simulator cannot tell it from the third, because its faults are mostly shorter than the 5 s after which a peer
  is given up. A direct test can: the peer sends its vector and dies, and the hub answers from the snapshot.
- We had not expected the start of the timer to matter. It removes 20 of the 28 cases: after a partition, the first peer to connect may be one that was cut
  off too, and a timer from the process's start has long expired by then. It costs the time of one catch-up, and only while a member is absent.
- A majority gained nothing here, where most clusters have three hubs. With twelve it would help when several machines are restored together. It would also
  stop a restart of a minority that can acknowledge pushes, and two holders of twelve need not overlap a majority anyway.
- Waiting for every peer is the only rule with no stale answer. With one hub dead for good, no hub then ever restarts, which breaks P5.

We did not trace the remaining eight. One case cannot be decided by any of these rules: hubs A and B acknowledged a push, A is rolled back, B is unreachable, and C never
received it. For A and C that is identical to a restart of the cluster with one hub dead, which has to work.

**The cost:** a hub that restarts alone serves no reads. It could acknowledge nothing before either. The last hub of a cluster is released by replacing its
peers, because the new, empty hub counts as one. We considered not counting a peer that has a loss of its own. The wire format does not say so, it takes two
lost disks at once, and the last hub would have no way out.

## Peers that have restarted too

The checker then found a case that the rule did not cover. C and D had seen A's later position, but kept it only in memory. When all three restarted, A caught
up with them and answered without what only B held: see the last row of [its table](history-checker.md#faults-that-overlap).

| Where a hub keeps what its peers announced | |
|---|---|
| In memory (0.2.0) | Lost in exactly the outage after which machines are restored |
| A note in the log with each peer's origins | Detects only a rollback across a restart of that peer, and the peer would have to record its own origins |
| **In the position file** | It is already rewritten once a second, off the write path. Older releases ignore the added bytes |

It changed none of the simulator's eight seeds, so only the checker's fault and a direct test show its gain.

The file holds only the part of a peer's vector that this hub has too. A hub can announce a batch that nobody receives, lose its disk, and recover completely
without it. A peer that missed the end of that recovery would report a second loss, and it would then wait for every member.

## A peer with a lost frame

One of 100,000 further data-loss seeds (30092584) broke the stricter P3. The only peer had lost a log frame and repaired its artifacts by id, so it showed a
manifest that its vector no longer covered. The rolled-back hub reached that vector at once, and answered without the manifest. Two hubs had lost data, so we
could have called it beyond the promises. But a hub with a *known* loss already waits for such a peer's salvage, and the same wait now applies until a hub has
caught up with one peer. It cannot apply for longer: a salvage waits for every member, and would hold up sound hubs while one is dead.

## Snapshots of memory

While listing the ways to roll a machine back, we found one that the design had missed. I6 gives each *start* new origins, but a virtual machine that resumes
from a snapshot of its memory has no start. A test resumed a hub from an identical second cluster and pushed to it. The hub reused a sequence number, a peer
confirmed it because it held the *old* batch of that number, and the push was **acknowledged with one copy**.

| The hub restarts itself when a peer | Result |
|---|---|
| Has more of its stream than it has written | Our first fix, and the test still failed: one push after the resume makes the numbers equal |
| **Has more of its stream than it has sent to any peer, or remembers a batch that it lacks, beyond what that peer remembered at their first connection** | Passes. A resumed hub's connections are reset at their first packet |
| Disagrees about a batch's hash | Would be exact, and needs a new wire version |

The second half of that rule first asked only whether the peer *holds* such a batch, and we had argued that this has no false positive, because a recovery
copies all that every peer holds. One of 450,000 seeds (36062874) showed the gap. A peer with a full disk had only staged a batch when the hub recovered from a
lost disk, stored it later, and had been paused when the hub announced the end of its recovery. The hub restarted without need; with a member dead, it would
have waited for an operator. What a peer remembers at the first connection is from earlier processes and has been dealt with, so only growth beyond it counts.

The hub records the peer's vector as its position and takes the path of a failed store, so the next start sees a loss and has new origins. Changing the origins in
place would have had to undo pending pushes, subscriptions and cursors, in code that never runs otherwise.

What remains: nobody else wrote since the snapshot, and the resumed hub has already sent as many batches again into connections that drop packets without
a reset. And no rule can stop it from answering from the snapshot before it hears from a peer.

## A bug in the simulator

One of 10,000 new data-loss seeds (29009200) then failed with a lost frame that no fault had caused. A saved old disk had a flipped bit in its log, the
simulator dropped its record of that when it restored the disk, and later flipped the same frame's summary. The store reported the loss correctly, but the check
took the report for a violation, because no fault had declared a lost frame.

Our first change kept the record, so that the second flip was never injected. It matched the documented limit and passed a review, but it removed a fault from the
workload after a failure, and the seed no longer tested anything. The flip is injected again. Our next attempt recorded a lost frame whenever the store itself reported one after such a flip,
and a second review rejected that: a store that lost a frame with one intact copy would have waived its own check. The simulator now records the frame of each flip,
and declares a lost frame only while both copies of one frame still differ from their original bytes. A third review added that condition, since the store repairs summaries.

## The fix hid a planted bug

The planted bug "go on without an absent peer after a loss" used to fail 7 of 1,000 seeds, and now failed none, or 2 of 10,000. Presumably most of those seven had been
hubs with no peer at all, which the new rule holds back by itself. What is left needs a peer that is reachable and stale, and random faults rarely arrange that. Seven
direct tests still caught it. `--focus pair-loss` now builds the case on purpose: the bug fails 171 of 1,000 seeds, and the real code none of 50,000. A second defence
makes the test of the first one weaker, and only the planted bugs showed it.

## Review of the changed tests

A model that did not write the change compared the tests with those before it.

| Change | Verdict |
|---|---|
| The simulator's P3 after an old or empty disk | Stricter, whether or not the loss is evident |
| An old disk keeps the record of its flips | Accepted, and later withdrawn, because it removed a fault ([above](#a-bug-in-the-simulator)) |
| A test that read a hub alone after a replaced frame gives it one empty peer | As strict |
| The test of released data does the same | Weaker: with two hubs, one peer is every peer, so a false loss would have passed. It now first checks that the lone hub reports none |
| The test of a memory snapshot with real processes makes two pushes, after it failed with one | As strict: one push could reach the paused hub's socket, so that nothing was lost |
| The planted bug `skip-absent-peer-after-loss` runs with the new `--focus pair-loss` | As strict: no existing seed, check or limit changed, and seeds 0 to 49 of each of the four earlier focuses give identical traces before and after. The substitution is the same, and 171 of 1,000 seeds catch it, against 7 for 0.2.0. The default seeds alone still rarely do, so `cargo test` runs 100 of this focus |
