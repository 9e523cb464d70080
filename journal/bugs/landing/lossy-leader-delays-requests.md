# A lossy leader delays a landing or a pull for up to 2 s

**Found by** the authors (models), with further seeds of a passing test. **It is open.** A model traced the eight runs of the expected failure, in virtual time, and changed nothing.

The four runs with a lossy learner stay under 0.6 s. In the other four the lossy hub is the leader, and the hub of two leaves:

| Loss | Slowest request | What it waited for |
|---|---|---|
| 5% | 1.2 s | A confirmation on the lossy hub, sent as that transferred its leadership 1.1 s after the fault |
| 5% | 1.8 s | A confirmation on a leaf that was still on that hub 7 s after the fault. Earlier false alarms had lengthened its timeouts |
| 20% | 1.2 and 1.9 s | The transfer started after 0.7 to 0.8 s, and its own messages needed another 0.6 and 1.2 s |

The proposed fix, a lagging flag for gaps in heartbeats, could help only the second row, and a busy hub has such gaps too. The last row needs the followers to depose a leader that they still hear,
which a leader that is short of CPU would trigger as well.

**Test.** `a_lossy_hub_meets_the_target_with_other_seeds_and_more_loss` is expected to fail.
