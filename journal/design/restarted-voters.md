# What a voter may do after a restart

## The problem

Raft assumes that a voter never forgets a vote or an acknowledgement. weir promises right answers from a hub that returns with an old disk, and a
snapshot of the whole machine leaves no sign of the rollback. On `raft` 0.7.0, with ten committed entries on three of five voters and the other two
holders cut off, the third returned with:

| Disk | Result |
|---|---|
| Intact | The new leader has 10 of 10 entries |
| Empty or old, same id | The new leader has **0 of 10** |
| Empty or old, with the old leader reachable | It panics in `commit_to` |
| Empty, new id | No leader until the partition ends, then 10 of 10 |

A new id solves the empty disk. An old disk keeps its id, so every start must be treated as a possible rollback. We wrote a stateright model before the
code. [docs/internals/consensus.md](../../docs/internals/consensus.md#restarts-i12) has the rule that came out of it.

## The first rule, and its counterexamples

Our first rule looked sound: ask half of the other voters for their term and last entry, and vote only above those. Hubs are A to E, and t1 is term 1.

| | Fault | Trace | Check |
|---|---|---|---|
| 1 | It restricts only votes | A leads t1 and is paused. B and C commit in t2. C is rolled back, and acknowledges A's entry and read | `votes-only/n3-lost-entry`, `n3-stale-read` |
| 2 | Half the reports miss what is still being counted | B acknowledges e and is rolled back. C, D and E report. C then acknowledges e, so A commits it. B, D and E elect a leader without e | `half-reports/n5-*` |
| 3 | Votes for an earlier start count | B campaigns in t2 with e, is rolled back, and wins t2 with the old votes | `votes-only/n4-revived-campaign` |
| 4 | The old disk decides who the voters are | {A, B} grows by C, and A and C commit. A is rolled back, asks only B, and elects it | `half-reports/lost-membership` |
| 5 | One of two voters continues alone too early | B has stored, not applied, C's promotion. A and C commit. A loses its disk | `two-voters/pending-change` |
| 6 | No leader, with all hubs up | B takes a bound that only A holds. A is rolled back | `votes-only/n3-deadlock-with-all-up` |
| 7 | The bound's only holder dies | As 6, but A dies | `votes-only/n3-unreachable-bound` |
| 8 | Of three, one is dead and one restarts | Nothing commits, not even the removal | `votes-only/n3-dead-and-restart` |

Random schedules on the library found these in only 32 of 120,000 seeds, and with 1 and 3 repaired, 20,000 seeds missed 2. So each trace is also a scripted
test of the production code.

## The rules that we compared

The cells give the fewest simultaneous plain restarts that stop landings, and "-" means that no number does. `weir-model availability` prints them.

| Rule | Safe with a rollback | All up | 3 voters, 1 dead | 4, 1 dead | 5, 1 dead | 5, 2 dead |
|---|---|---|---|---|---|---|
| Plain Raft | No | - | - | - | - | - |
| Half the reports, for votes only | No | - | 1 | - | - | 1 |
| A barrier only | Yes, also two at once | Half the voters, for good | 1 | 1 | 2 | 1 |
| **A barrier, or all reports** | Yes | - | 1 | 1 | 2 | 1 |
| A barrier, or two rounds of half the reports | Yes, with fixed voters | - | 1 | - | - | 1 |

A barrier alone cannot survive a power failure. Two rounds are more available, but need a limit on candidates' terms, and we did not check them with changes
of voters. Viewstamped Replication's recovery quorum gives two leaders on Raft. Traces 7 and 8 remain under every safe rule, because the survivors cannot tell
them from a rollback, so they get an operator's override.

## What the library needed

- **A heartbeat's commit index** must be limited, or `commit_to` panics. Our first limit, the last index, silently commits an overwritten entry that the
  rollback brought back. It must be 0 unless the last entry has the heartbeat's term.
- **The leader must forget `matched`** when a follower rejects below it. Otherwise the follower gets one message for each heartbeat.
- **Vote requests must not be dropped by term.** The only eligible candidate then never learns the term.
- **The lease must expire below the bound,** or the hub never votes.

## What the implementation added

The production code flushes asynchronously, has learners, and loses disks. Its random schedules and the simulator found stalls that the model could not, and the
model then refuted two of our repairs.

| Found | First repair | Result | Rule now |
|---|---|---|---|
| Three hubs stop, one disk is emptied, and the other two wait for its old id for ever | Waive a voter that is revoked or reports a new id | An old disk can then skip the only hub that links it to the current voters (`mutant/waiver-without-all-members`) | All members report instead. The loss counts as the one tolerated fault (`mutant/waiver-beside-rollback`) |
| A learner that is being promoted alone held the last entries, so no voter could reach its bound | Let such a hub campaign. Plain Raft allows that, and 12,000 schedules passed | **Two leaders in one term, in 10 steps** (`mutant/learner-elected-by-majority`): a rolled-back voter does not know that it must ask that hub | It needs every voter's vote. Other learners' logs do not count for a bound |
| | The same | One of two voters continued alone in the term of an elected learner (`two-voters/guarded`) | It takes a term above every member's |
| A draining voter waited for itself | | | A waiver needs the hub to have recovered, not to serve |
| With two voters, 3 of 12,000 schedules lost entries and refused to go on | We suspected stale reports, and discarded those | The same three failed. The hub had reached its bound in memory, its flush had failed, and the schedule trusted its status | The status, which `cluster wait` reads, counts only a durable log |
| About 1 in 1,000 simulator runs asked for a rebuild, and then healed by itself | | The verdict mixed a new stored tip with old reports, or used a rolled-back configuration | A report from every peer, requested a second later, must confirm it |

Two further stalls have pages of their own: [entries that only a learner holds](../bugs/landing/entries-only-on-a-learner.md), and [a restart beside a dead voter](../bugs/landing/restart-beside-dead-voter.md).

## Can the tests fail?

We removed 19 clauses from the production code, one at a time. The 300 random schedules caught 6. The scripted tests caught 15 at first. Of the other four, two had no
test, one test had let its rival candidate time out, and one accepted a slow catch-up. They now catch all 19.

## The other rules that the models refuted

| Natural implementation | Result | Check |
|---|---|---|
| Answer a landing once its parent has committed | Acknowledged, not landed | `landing/answer-after-parent` |
| Find a retried source in an uncommitted tip, or answer by index alone | The same | `landing/ancestry-of-proposed-tip`, `answer-by-index` |
| The leader stores an entry before its manifest | Followers delay it for ever | `landing/leader-stores-entry-first` |
| Close a deposed leader's proposal at once | It commits later, and the tip is closed | `landing/close-if-absent` |
| A pull joins a read in flight, or does not wait for the manifest | An old tip is confirmed | `tips/join-read-in-flight`, `confirm-when-applied` |
| Catch up under I9 without the peer's tips | `main` goes back | `tips/catch-up-without-tips` |
| A rebuild adds one to the epoch | Two rebuilds from one backup share an epoch | `tips/increment-epoch` |
