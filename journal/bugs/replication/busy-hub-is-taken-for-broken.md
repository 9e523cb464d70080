# Leaves and the leadership moved between hubs that were only busy

**Found by** a tester (a model), on the real programs, and in part while [the jobs were bounded](hub-jobs-are-unbounded.md).

**How it showed.** In an overloaded fleet one leaf moved over 130 times, and the leadership moved for "better links" with no fault. With bounded jobs, 30 leaves still left a hub 104 times in 90 s because it "is silent".

**Cause.** A hub stops reading from a client that is over its share, so that client's pings went unanswered. A leaf could not tell that the next hub was as slow. A leader's probes wait behind the batches that it is late with.

**Fix.** [A hub sends heartbeats to a client that it delays, and says when it is busy](../../design/hub-admission.md#busy-is-not-broken).

**An attempt that failed.** A leaf that had declined a busy hub kept its 350 ms between dials, and so left a paused hub after 395 ms instead of 200.

**Cost.** While every hub is busy, a leaf leaves a paused hub for its silence, and not after the 30 ms of a hedge. A busy leader with poor links hands over only 3 s after its backlog has ended.

**Tests:** `a_leaf_leaves_a_slow_hub_unless_the_other_is_as_busy` and `a_leaf_leaves_a_paused_hub_at_once_although_all_were_busy`.
