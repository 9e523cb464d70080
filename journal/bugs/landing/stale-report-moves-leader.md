# A stall of one hub moved the leadership

**Found by** a model, in a run of 12,000 agents on 12 hubs, three of whose hosts withheld up to 31% of their CPU time. With no fault, the leader transferred to a voter with "better links", since "1 hub(s) do not answer".

**Cause.** The leader compared the hubs that it reaches now with a voter's report, which counts for a second. A hub that had stalled since that report seemed to be cut off from the leader alone.
The voter's report stays that old if it stalls too, so the leadership could even move to a stalled hub. That was reproduced in virtual time. The cluster's logs do not show which report its leader used.

**Fix.** A hub counts as cut off only against a report that the leader requested at least 250 ms after that hub's silence began.

**Cost.** None was measured. The tests of real cuts still end within their second.

**Test.** `a_leader_stays_when_a_voter_and_a_learner_stall_together` failed without it.
