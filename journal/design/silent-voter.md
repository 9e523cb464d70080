# Restarted hubs go on without one silent voter

## The problem

A restarted voter may have been rolled back, so it needs a barrier from a leader, or a report from every other voter ([restarted-voters.md](restarted-voters.md)).
After a power loss there is no leader. If one of five voters then did not boot, 11 of 12 hubs were up and nothing landed until an operator ran `remove-hub --force`.
Of 1,189 injected faults, that was the only ordinary one that needed an operator.

## The options

| Option | Result |
|---|---|
| A setting that trusts an intact disk | A snapshot of the machine leaves no sign, so it gives up P6 |
| One round of reports from all voters but one | Two leaders in one term, in 11 steps (`silent-voter/mutant/one-round`) |
| Two rounds, with no limit on a candidate's term | The same in 15 steps (`no-term-limit`): the hub has voted two terms above what the others report |
| Two rounds, with a jump of many terms in place of the limit | Rejected on paper: an earlier hub's jump gives a candidate that lead again |
| Two rounds from half of the voters, which would also allow two silent ones | Holds for five fixed voters, and fails during a change from three to four |
| Two rounds with three voters | Loses a commit in 9 steps (`three-voters`): the hub and the silent voter are a majority |
| **Two rounds from all voters but one, while every configuration that counts has four voters** | Chosen |

Let the hub have voted or acknowledged in term v before its rollback. The candidate of v had a majority at v - 1, of which one hub reports in the first round. So that round's highest term T is at least v - 1,
and the hub votes only above T + 1. If it acknowledged an entry, v had a leader, and T is at least v. The second round's reporters have stored T + 1, so they acknowledge nothing more in v.
An entry that commits with the lost acknowledgement is therefore in one of their logs already.

## The model

Each search has three terms and one rollback, unless the row says otherwise. Their names start with `full/silent-voter/`.

| Voters | Entries | States | Result |
|---|---|---|---|
| Four | 2 | 22 million | Holds |
| Four, with two rollbacks | 1 | 8 million | Holds |
| Five | 1 | 39 million | Holds, after 10 minutes of CPU time |
| Three to four; four to three | 1 | 11; 13 million | Holds |
| Three to four | 2 | | Stopped after 100 minutes of CPU time, with no violation so far |
| Four to five; five to four | 1 | 294; 678 million | Holds, after 28 and 88 minutes on six threads of a busy machine |
| Five to four, with the leader removed | 1 | 357 million | Holds |

The first searches with changes of voters had no symmetry reduction, and did not end within 36 minutes. Nodes that vote in the same configurations are now interchangeable, and share one slot for their reports.
Changes of voters with two entries have no finished search. They rest on the argument above, on partial searches and on the random schedules.
A later attempt gave each 1,000 s on three threads of a busy machine, and found no violation: 18 million states of five voters, 29 million of three to four, and 92 million of four to three.
A third gave each change 37 minutes of CPU time on one thread, and neither finished or found a violation. They printed no count, since `stateright` ignores `--timeout` with one thread. Their 2.4 GB of memory suggest over 110 million states each.

## What the implementation added

| Found | Rule |
|---|---|
| `raft` 0.7.0 grants a pre-vote without storing any term | A hub that grants one for t + 1 enters t, and the answer waits for that flush |
| It counts a late pre-vote for term t towards term t + 1 | Such an answer is dropped. One set of pre-votes, delivered again and again, raised a candidate's term more than once |
| A second round deposes the leader | A hub that has a leader does not answer, since a barrier will come. Rounds start only after 1 s of silence, and learners start none |
| The bound's only holder dies | The second round repeats with the same term, and each complete set of reports can lower the bound |
| **One of 150 random schedules lost a commit.** Four voters shrank to two. A removed voter was rolled back, and got no entries again. Later a member was rolled back to the old configuration, and took its bound from the two removed hubs | A removed hub counts as silent, and a hub starts rounds only once it knows the members |

The model could not find the last one: there, a rollback waits until every earlier one has caught up, whereas `weir cluster wait` looks only at members.
A rolled-back hub that learns the members from equally old peers remains [open](../bugs/landing/removed-hub-is-rolled-back.md).

The rounds wait for `cluster finalize`, since 0.5.0 knows neither their messages nor the limit on terms. A campaign that voters of 0.5.0 let run ahead ends when its hubs next hear from the leader. No test covers one that stays cut off through a whole upgrade.

## Can the tests fail?

Each of eight clauses was removed in turn: the second round, the flush before a report, the two rules for pre-votes, the four voters, the absence of a leader, the finalization, and the removed hubs.
A scripted test failed for each. 150 random schedules with silent voters caught only two, the four voters and the removed hubs. 3,000 of them pass.

**Cost.** With four or five voters and one of them silent, a restart without a leader costs a term or two. The tests allow 3 s from the power loss to a leader. Three voters gain nothing, and [no rule can](../bugs/landing/restart-beside-dead-voter.md).
