# A sandbox that stopped reading blocked every reclone

**Found by** a tester (a model).

**How it showed.** `weir cat` into a pager made each reclone fail, also after the tree's removal.

**Cause.** A command holds the store while it writes to its client.

**Fix.** The daemon aborts a sandbox's blocked reply once a reclone has failed, or the tree is removed. That command fails with a retryable error, and the next reclone succeeds.

**Test.** `a_sandbox_that_does_not_read_its_output_blocks_one_reclone_at_most` in `crates/weir/tests/e2e/identities/isolation.rs`.
