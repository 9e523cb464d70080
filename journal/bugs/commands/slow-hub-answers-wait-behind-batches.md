# A slow hub's answers waited behind a full window of batches

**Found by** a model, in [the soak](../../design/soak.md): a task of a wire client did not end in 60 s, even with [backpressure](../replication/slow-hub-falls-behind-without-limit.md).

**Cause.** A task makes five pushes and a landing in sequence, and the slow hub's counters showed a mean of 11 to 14 s for each acknowledgement.
A peer's confirmation and the leader's answer share a connection with that peer's batches. Backpressure keeps a backlog of about 10 s, so the credit window of 4 MiB stayed full, and the hub had to read all of it first.
That came on top of up to 5 s in the throttle.

**Fix.** The round trip of ProbeLag measures that queue. A sender scales a lagging peer's window towards a round trip of 700 ms, so the backlog waits in the sender's log instead.
The answer waits for no flush, so a slow disk does not shrink the window, which would lower that hub's rate further. The messages are unchanged.

**Result.** [soak.md](../../design/soak.md#a-slow-hub) has the runs. Clients that offer more than the slow hub can store still get retryable errors.

**Cost.** After a peer has recovered, its window takes up to 13 probes, about 5 s, to return from 256 KiB to 4 MiB. A lagging peer whose link has a round trip over 700 ms kept the smallest window, which was [fixed later](../replication/link-latency-shrinks-credit-window.md).

**Test.** `a_slow_hub_acknowledges_pushes_without_reading_a_full_window_first`.
