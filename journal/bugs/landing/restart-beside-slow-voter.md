# A restart beside a voter behind slow links stopped landings

**Found by** a tester (a model). 0.6.0 has it too.

**How it showed.** Of three hubs, C is behind links of 25 kB a second, and pushes arrive at 100 kB a second for 50 s. B is killed, and starts again 3 or 20 s later. A and B are healthy and connected, but nothing
landed in the remaining 60 to 75 s, in 5 of 5 runs on real hubs. Nothing was lost.

Every message to C waits behind up to 4 MiB of batches. That had two effects:

| Cause | Fix |
|---|---|
| The leader demoted the exited B, because C "had answered since" the plan. Those answers were minutes old. B's own acknowledgement committed the demotion when it returned, and the voters A and C could then commit nothing, not even B's promotion | The leader first appends an empty entry, and demotes only if a majority of the remaining voters stores it within 5 s. Otherwise it tries again once they have stored it |
| A restarted voter [needs C's report](restart-beside-dead-voter.md). It sent its first probe up to 100 ms after connecting, by when C had subscribed to its batches | A hub without a bound probes as soon as a peer connects |

Sending consensus messages on the bulk connection was considered. It would not end the stall, since C stores an entry only once it has the entry's content.

**Cost.** One more entry before the demotion of an exited voter. While commits take over 5 s, an exited voter stays one, and a restart of another waits for it.

**Left.** If C's links become slow after B was demoted, B's promotion needs C, as [any change of two voters does](demoted-voter-cannot-vote.md).

**Test.** `a_restart_beside_a_voter_behind_slow_links_leaves_a_leader` restarts a follower or the leader after 0.1 to 120 s, with links of 10 to 50 kB a second. It fails without either change.
The tester's case on real hubs went at most 2.2 s without a landing, of which 2 s are its own pause.
