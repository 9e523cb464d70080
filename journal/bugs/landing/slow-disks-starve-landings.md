# Slow disks on every hub starved landings

**Found by** an independent tester (a model).

With fsyncs of 1 s on all three hubs and light pushes, nothing landed in 64 s while all 133 pushes succeeded. The term rose to 32.

**Cause.** A leader whose flush took 600 or 700 ms stopped accepting requests and transferred its leadership to any voter that was between two flushes, however slow those were. No leader lasted for one landing.

**Fix.** Each Raft message carries the longest flush of its sender in the last 10 s, the unfinished one included. A leader whose flush has taken 600 ms transfers only to a voter for which that is less than a
quarter as long. It stops accepting requests only if the flush also takes four times as long as its own recent ones. At 5 s it steps down in any case ([hung-voters-keep-leader.md](hung-voters-keep-leader.md)).

A longer fixed timeout was rejected: it delays the transfer from a hung disk, and moves the fault to slower disks. A limit from the hub's own history alone would keep a leader whose disk is the only slow one.

The tester's five landings then took 32 s, with no change of leader (one run of a development build on a loaded machine).

**Cost.** One more field in each Raft message. Where the other voters have lately had slow flushes, a hung leader is replaced after 5 s, or [more](slow-flushes-stop-landings.md), and an election instead of 0.7 s.

**Tests.** In `crates/weir-sync/tests/protocol/landing/disk_faults.rs`: `hubs_on_equally_slow_disks_keep_their_leader` and `leader_is_replaced_if_its_disk_hangs_while_all_are_slow`.
`leader_hands_over_if_its_disk_alone_is_slow` guards what was right before.

Flushes of over 5 s were [fixed later](slow-flushes-stop-landings.md).
