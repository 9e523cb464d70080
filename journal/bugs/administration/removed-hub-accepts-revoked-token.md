# `token revoke` omitted a removed hub that still accepted the token

**Found by** a tester (a model), once, and reproduced by another model.

**How it showed.** A hub was removed with `--force` while it was down, and started again where it reached no member. It accepted a revoked token, and `pending_hubs` was empty.

**Cause.** The command asked only members and [draining hubs](draining-hub-accepts-revoked-token.md).

**Fix.** It also asks `/healthz` at each removed hub's address, and lists those that answer with their certificate in a state other than `draining` or `removed`. It sends no token, since such a hub's key may have leaked.

**Left.** A removed hub that the command cannot reach is not listed: it cannot be told from one that is gone, and would be listed for ever.

**Cost.** If a removed hub's address drops packets, the command ends 2 s later. The revocation comes first.

**Test.** `revocation_lists_a_removed_hub_only_while_it_runs`, in crates/weir/tests/e2e/removals.rs.
