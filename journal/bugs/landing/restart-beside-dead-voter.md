# A restart beside a dead voter stopped landings

**Found by** the project lead (a model). The authors' manual listed it.

One of three hubs was killed, and landings went on. A plain restart of a second then stopped them for good, although two hubs were up.

**Cause.** A restarted voter may have been rolled back, so it needs a report from every other voter, or a commit without itself ([restarted-voters.md](../../design/restarted-voters.md)).

## Fix

A voter whose connection closes while it is being heard, and that does not return within a second, has exited. If no learner can replace it, the leader makes it a learner, down to two voters.
No restart then waits for it. This gives up no quorum, since an exited voter cannot vote again before the others have given it a bound. It is an ordinary change of voters, so a wrong guess
costs availability at most.

Two voters are now a common state, and that exposed two more cases:

| Case | Now |
|---|---|
| One of the two loses its disk, and the other restarts. With three voters that needed no rebuild | It needs none while a learner has its log |
| The model refuted the rule for going on alone (`two-voters/unfinished-removal`): a leader that has not applied the removal can still commit with the removed voter. `remove-hub` had the same window | The survivor must hold the configuration that follows the removal. Otherwise it asks for a rebuild |

## What no rule can fix

Let C fall silent, and B restart later. A and B see the same states and messages in two runs:

1. C is dead, and B's disk is intact.
2. C was only cut off. While A took B for down, B ran beside C. The two committed a landing, and B was then rolled back.

If A and B go on in the first run, they lose that landing in the second. The second run is excluded only if A and B have agreed beforehand that B and C are no quorum. Then landings stop in a third run, in which C's partition
heals and A dies, again with two of three hubs up. So with silence one of these runs has no leader, or P6 fails. We keep the third run available, as it is in plain Raft. If C exits and B restarts at the
same moment, nothing can have been agreed. Both cases still need the dead hub, or `remove-hub --force`.

A proxy or firewall that resets a live hub's connections looks like an exit, and a second tester (a model) showed the third run with one. Requiring a refused connection would not tell them apart: a firewall refuses
too, and an exited hub behind a proxy does not. We keep the demotion, since a crash and a later restart are commoner than such a partition with a death before it heals, and neither loses a landing.

The leader at first judged by its own connection alone, so a reset of one link was enough. Each Raft message now lists the voters to which its sender has no connection, and the leader demotes only one that
every reachable voter lists (`voter_whose_connections_to_the_leader_were_reset_votes_when_the_leader_dies`). That costs a byte in each message.

If all of C's links are reset, C alone knows that it did not exit. We tried on paper to let B use that, and promote C without A, as one of two voters may replace a revoked one. It is safe without rollbacks. But it
is run 2 again: B and C commit, B is rolled back, and A and B then see exactly run 1 with an exit, go on, and lose the landing. A lease would tell the runs apart only if clocks were trusted and B's restart were short.
So `a_voter_whose_connections_were_reset_votes_when_another_dies` is expected to fail.

A later model went through both arguments again, and found no gap. Two ideas help only if B stops cleanly, and neither was built:

| Idea | Fault |
|---|---|
| B has the silent C demoted before it exits | If C's partition then heals while B stays down, A and C have no leader. It moves the wait to another run |
| B gives A its last term and entry, and A returns them to B's next process as a bound | It is sound only if no other process of B has run since, and a memory snapshot of A or B breaks that. It would risk P6 for availability |

**Cost.** A hub that is down for over a second is demoted and promoted again. While three of five hubs have exited, a landing has two copies and not three. Speed was not measured.

**Tests.** In `crates/weir-consensus/tests/consensus`: `test_no_restart_waits_for_a_voter_that_has_exited`, `test_one_lost_log_needs_no_rebuild_after_an_exit_has_left_two_voters`,
`test_one_of_two_voters_does_not_continue_alone_while_a_removed_voter_may_have_committed` and 300 random schedules with exits. `restart_beside_a_voter_that_has_exited_keeps_landings_going` in
`crates/weir/tests/e2e/voters.rs`. The model's `full/membership/demote-and-promote` and `full/two-voters/after-removal` hold. `a_restart_beside_a_silent_voter_leaves_a_leader` is expected to fail.
