# Heartbeats and votes waited behind batches

**Found by** a model, in [the runs of hubs under load](../../design/hub-admission.md#five-hubs-on-one-core).

**How it showed.** At four times their capacity, hubs changed their leader with no fault, and took 1 to 9 s to replace a dead one.

**Cause.** A peer's connection was read only as fast as its batches were verified. So every heartbeat, vote and link probe waited for a backlog of about a second, and then again in the state machine's queue.

**Fix.** After the peer's Synchronize, the connection's task reads ahead, and those messages go to a queue that the state machine takes first. No timeout changed. [The design](../../design/push-admission.md#liveness-messages) has the alternatives.

**Cost.** Up to 16 MiB for each peer. A slow link still delays them, as it should.

**Test:** `heartbeats_votes_and_probes_overtake_the_batches_of_a_synchronized_peer`.
