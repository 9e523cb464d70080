# Nothing landed while flushes took 5 s

**Found by** a model, while it fixed [slow disks](slow-disks-starve-landings.md).

**Cause.** A voter whose flush had run for 5 s [counted as dead](hung-voters-keep-leader.md). With every flush that slow, each leader stepped down during its first. A second cause showed once that was fixed:
an election takes two flushes in sequence, and its timeout stopped doubling at 5 to 14 s, so none was elected after the leader's death.

**Fix.** A flush has hung only once it also takes four times as long as that file's last flush and those of the last 10 s, or 120 s. A term without a leader lasts at least three to eight flushes of the log, chosen at random.
That uses the shorter of the last two flushes, so a single hang does not prolong the election after it. Health checks and isolation keep their fixed 5 s, so the operator is still told.

**Safety.** Only two timers change: when a hub stops sending Raft messages, and when it campaigns. Messages that attest stored state still wait for their flush, reads are confirmed by a majority and use no lease,
and the lower bound after a restart uses no timer. Raft is safe under any timing, and the models have no timers.

**Result.** On three real hubs whose fsyncs each slept for 6 s, a repeated landing had not succeeded after 200 s. It now did after 67 s, and `weir land` did 43 s after the leader was killed (one run each).

**Cost.** A disk that hangs right after a slow flush counts as dead later, after 120 s at most. Requests still fail retryably meanwhile, and a leader still transfers to a far faster voter. The first slow flush of each file
still counts as a hang, and may cost an election.

**Test.** `landing_succeeds_while_flushes_exceed_the_stall_timeout` in `crates/weir-sync/tests/protocol/landing/disk_faults.rs` was an expected failure. It now also has an idle period and a killed leader, and failed without the change to elections.
