# A leader that could not read its disk kept its leadership

**Found by** an independent tester (a model).

When reads of the leader's data directory blocked or returned `EIO`, no landing succeeded for the 45 s of the test, and `/healthz` answered 200. A wholly hung disk did the same if nobody pushed.

**Cause.** The hub watched only its flushes. A landing reads before it writes, so it staged nothing, and a blocked job looks like a slow merge.

**Fix.** Every hub reads one byte of its checkpoint each second, past the page cache. If that takes 5 s, or fails three times in a row [along with a read of the log](bad-checkpoint-sector-disables-hub.md), the hub is stalled until a probe succeeds: it transfers its leadership and
is offered none, and `/healthz`, `weir_stalled` and `cluster wait` report it.

| Rejected | Why |
|---|---|
| A time limit on landing jobs | A large merge would depose each leader in turn |
| A transfer after any read error | One damaged artifact would do that too, and a peer repairs it anyway |
| Probing the log or the tip log | The probe evicts up to 2 MiB that reads and appends need. Nothing reads the checkpoint after the start |

**What remains.** The probe tests the device, not each sector. A read that never returns while the probe succeeds was [fixed later](hung-read-blocks-landings.md). A bad sector that returns an error is repaired from a peer.

**Cost.** One uncached read a second on each hub, also an idle one. A hub with an unreadable disk refuses HTTP writes, as any stalled hub does. Speed was not measured.

**Tests.** `leader_hands_over_if_its_reads_hang_or_fail` in `crates/weir-sync/tests/protocol/landing/disk_faults.rs`, and `external_tools_show_that_a_hub_whose_reads_fail_is_unhealthy` in `crates/weir/tests/e2e/stalls.rs`.
