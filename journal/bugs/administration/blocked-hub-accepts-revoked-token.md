# A hub whose reads had hung accepted a revoked token

**Found by** an independent tester (a model), who once saw it on a hub with a hung disk. [revocations-behind-the-log.md](revocations-behind-the-log.md) covers hung writes; a rerun with each kind of fault left hung reads.

`token revoke` listed the hub in `pending_hubs`. It then went on answering that token's HTTP requests that need no read, although its peers had sent it the revocation.

**Cause.** The state machine reads each new admin record from the store, and blocked there. The HTTP server runs on other threads, with the last membership that the state machine had published.

**Fix.** Once a step of the state machine has taken 5 s, the hub refuses every token but `admin`, which cannot be revoked, with a retryable error. Moving that one read to a job was rejected: any other call can block the thread as well.

**What remains.** For those 5 s the hub accepts the token, as any hub in `pending_hubs` may.

**Cost.** Such a hub no longer serves the reads that did not need its disk. Each check of a token takes one more lock; speed was not measured.

**Test.** `external_tools_show_that_a_hub_whose_reads_block_refuses_a_revoked_token` in `crates/weir/tests/e2e/stalls.rs`.
