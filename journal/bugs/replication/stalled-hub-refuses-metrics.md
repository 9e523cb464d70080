# A hub whose state machine was blocked gave no metrics

**Found by** an independent tester (a model).

A hub that was blocked on a read answered `/metrics` with 503, so `WeirDiskStalled` had no sample.

**Cause.** Such a hub refuses every token but `admin` ([blocked-hub-accepts-revoked-token.md](../administration/blocked-hub-accepts-revoked-token.md)). The metrics also need a status from the state machine, so a request that passed that check waited.

**Fix.** While the state machine is blocked, `/metrics` answers any token of the last membership with `weir_serving 0` and `weir_stalled 1` alone. `/healthz` tells as much without a token, so a revoked one learns nothing.
Serving the last full metrics was rejected: they would be stale, and name peers and tokens.

**Cost.** The hub's other series are absent meanwhile. `/v1/status` still answers 503, with the disk as the cause. Speed was not measured.

**Test.** `external_tools_show_that_a_hub_whose_reads_block_refuses_a_revoked_token` in `crates/weir/tests/e2e/stalls.rs`.
