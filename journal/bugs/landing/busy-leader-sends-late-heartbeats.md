# A busy leader lost its role without any long stall

**Found by** a tester (a model), on the real programs.

**How it showed.** Overloaded hubs elected new leaders with no fault. With 1,024 arenas their state machines had almost no step over 0.26 s, and still had such elections. So had hubs whose jobs were bounded, under a flood of pushes.

**Cause.** Raft sends a heartbeat every three ticks, and a step skips the ticks that it has missed. With steps of 0.1 to 0.25 s, the heartbeats were three steps apart.
The followers that were less busy counted their 0.3 to 0.45 s by the clock. Each successor then got the load.

**Fix.** A leader that has missed a tick sends heartbeats at once. A hub also polls for its actions after 20 ms of events, where it applied up to 512.

**Cost.** A leader whose every step takes just under 0.3 s now keeps its role, unless its links are judged poor.

**Test:** `a_leader_whose_steps_take_half_of_the_election_timeout_keeps_its_term`.
