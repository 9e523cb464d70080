# A voter that resumed from a stall moved the leadership

**Found by** a model, by reading, after the leadership of [a fleet of 3,000 agents](../../design/full-size-0.7.0.md) had moved with no fault because "1 hub(s) do not answer".

**Cause.** A voter counted a hub as reached if it had no late probe to it. One that had just been stalled had sent no probe at all, and so answered the leader's newest request with what it had measured before its stall.
If another hub had stalled with it and resumed later, that hub seemed cut off from the leader alone. [The earlier fix](stale-report-moves-leader.md) checked the age of the request, not that of the measurement.
That was reproduced in virtual time. The cluster's logs do not show whether its transfer had this cause, or [a probe behind a slow verification](heartbeats-wait-behind-batches.md).

**Fix.** A voter reaches only a hub that has answered a probe of the last 250 ms.

**Cost.** None was measured. The tests of real cuts still end within their second.

**Test.** `a_leader_stays_when_a_voter_resumes_before_a_hub_that_stalled_with_it` failed without it.
