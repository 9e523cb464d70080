# A restart beside a voter behind slow links stops landings

**Found by** a tester (a model). **It is open,** and 0.6.0 has it too.

**How it shows.** Of three hubs, C is behind links of 25 kB a second, and pushes arrive at 100 kB a second for 50 s. B is killed, and starts again 3 or 20 s later. A and B are healthy and connected, but nothing
landed in the remaining 60 to 75 s, in 5 of 5 runs on real hubs. 0.6.0 did the same in 2 of 2. Nothing is lost.

**Cause,** from the status and the logs, and not proven. A restarted voter [needs a report from every other voter](restart-beside-dead-voter.md), and consensus messages wait behind the batches that are queued for C.
In one run the leader demoted B just after it had reconnected, which left A and the slow C as the voters.

**No fix was tried.** Sending consensus messages ahead of queued batches should end the wait, since C does answer.

**Test.** `a_restart_beside_a_voter_behind_slow_links_leaves_a_leader` is expected to fail, in virtual time, with links of 10 kB a second. Of six timings of the restart, three stalled at that rate, one at 25 kB a second, and none with fast links.
