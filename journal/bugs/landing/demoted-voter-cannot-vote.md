# Landings stop if a voter dies while another is demoted

**Found by** a tester (a model), and by the simulator's seed 800190110 of `rollback`. **It is open.** An audit (a model) found that it had been filed as a limit, and that the simulator exempted it.

Of three hubs, C's connections are reset for over a second. The leader A takes that for an exit, and [demotes C](restart-beside-dead-voter.md). A dies, and C returns. B and C are a majority, and have no leader.

## Why no rule has both

After C is killed, A and B must go on through restarts of either. Take these runs:

1. C is killed and demoted. A and B restart, and land.
2. C's connections are reset, and it is demoted. A stops. B and C land. C is cut off again, and B is rolled back to just after the demotion. A and B start.

Run 2 has one rollback, which P6 allows. In the end A and B have the same files and messages in both runs, so they land in run 2 too, and lose what B and C landed. A fix must therefore tell a kill from a reset before the demotion, or drop one of the two promises.

## Designs

The first was built, and the others were compared by reasoning.

| Design | What it loses |
|---|---|
| Never demote below three voters | Every restart beside a killed hub stops landings: `test_no_restart_waits_for_a_voter_that_has_exited` failed, as did a test of a lost log |
| Demote only after a clean exit's notice, or only when another voter is about to stop cleanly | The same, after a crash |
| Demote only if new connections are refused | A killed container's address is silent, and an exited hub's proxy accepts. A firewall that rejects still causes the stall |
| A child process outlives the hub, and reports its exit | It dies with a container, and then nothing separates the runs |
| B promotes C alone after a lease | It trusts clocks for P6, and A and B can no longer both restart beside a killed C |
| B promotes C while the configuration that follows the demotion is not in its log | It looks safe, since a restart still needs C's report then. But it covers one round trip: the seed's case, and not the tester's |

A second model checked the argument, and found no gap. Its further ideas fail too:

| Design | What it loses |
|---|---|
| Tell a kill from a reset by FIN and RST | A killed process with unread data sends RST, and a proxy that drops a connection sends FIN |
| Delay the demotion until A or B restarts | The survivor must then give a bound alone. If it was only cut off meanwhile, the other two may have landed before a rollback, which is run 2 |
| B promotes C only after A's connection has closed too | A reset of A's connections looks the same, and run 2 then loses a landing. It makes the loss rarer, and P6 allows none |

With four hubs, one reset and one death leave a majority of the voters.

**Test.** `a_voter_whose_connections_were_reset_votes_when_another_dies` is expected to fail. The simulator's exemption is gone, so a sweep reports such a seed. Seed 800190110 no longer reaches the case, since the schedule has changed.
