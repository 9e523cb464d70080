# A hub was healthy although the disk of every peer had hung

**Found by** an independent tester (a model).

`/healthz` answered 200 on a hub whose only peer had a hung disk, while each of its writes ended with 504.

**Cause.** A hub serves while it hears a peer that serves. A peer whose flush hangs goes on sending heartbeats with that state.

**Fix.** The heartbeat says whether a flush of the store has taken 5 s. Such a peer does not count, so the hub becomes `isolated`: it is unhealthy, says why, and refuses pushes retryably. Changing only `/healthz` was rejected, since
leaves, `cluster status` and the metrics go by the state.

**Cost.** One byte in Progress. Where a flush takes over 7.5 s on every peer, a push fails retryably instead of waiting for it. Speed was not measured.

**Test.** `hub_is_isolated_while_the_disk_of_every_peer_hangs` in `crates/weir-sync/tests/protocol/landing/disk_faults.rs`.
