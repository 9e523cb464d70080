# A leader that only sent stopped landings for 2 s

**Found by** a tester (a model), whose proxies delivered nothing to the leader and all that it sent. `weir land` on another hub took 1.6 to 2 s, against 0.35 s with both directions cut.

**Cause.** The followers heard heartbeats, so none campaigned. A transfer needs a successor that the leader hears, so it led until the check of its majority failed, after about 1 s.

**Fix.** After 16 ticks, or 400 ms, without a message from a majority, the leader sends no heartbeat and no append. It stays the leader, and resumes at the first tick after a majority is heard.
Raft tolerates lost messages, so no rule of safety changes. Two conditions keep it from deposing a healthy leader:

- It counts ticks and not time, so a pause of the leader's process is one tick.
- It applies only once the leader has committed in its term, since the first responses take a whole round trip.

A shorter check of the majority was not tried: it ends the term whenever all followers stall together, which a busy machine causes.

**Result.** On a machine with a load of about 100, the tester's case took 1.98, 2.24 and 2.19 s before, and 1.08, 1.00 and 1.32 s after. In virtual time, 40 runs have a new leader within 900 ms.

**Cost.** A leader that hears nothing for 700 to 1,000 ms, while its followers hear each other, now loses its term.

**Tests.** `test_leader_that_only_sends_is_replaced_within_900_milliseconds` failed before. `test_leader_keeps_its_term_if_all_responses_are_half_a_second_late` guards the other side.
