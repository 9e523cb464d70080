# A delayed push was stored after its token's revocation

**Found by** an independent tester (a model), on the real programs. It was a regression from [backpressure](../replication/slow-hub-falls-behind-without-limit.md): an HTTP write got 401, but was stored if the limit ended within 100 ms of `token revoke`.

**Cause.** An HTTP handler checks its token every 100 ms, and only then cancels its push. Before, no such push waited to be appended.

**Fix.** A hub rejects a token's delayed pushes in the step that applies its revocation.

**Cost.** One pass over the revoked tokens for each change of the membership.

**Test.** `a_revocation_rejects_the_delayed_pushes_of_its_token` in weir-sync.
