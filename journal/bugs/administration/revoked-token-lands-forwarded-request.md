# A revoked token's forwarded request took effect after its 401

**Found by** an independent tester (a model), on the real programs.

**How it showed.** The link from a follower to the leader stalled with a landing and a tag on it. `token revoke` returned, and both requests got 401. Then the source landed and the tag was created.

**Cause.** Only the client's hub checked the token.

**Fix.** The leader refuses a landing, tag or check result whose token's name has a revoked token and no valid one. It checks when it queues the request, after any wait for the source or for other hubs. The error is retryable, since the leader may not have a new token of that name yet.

**Cost.** One lookup for each request, and one pass over the tokens for each change of membership. It was not measured.

**By nature.** A tag or check result that is already in the leader's queue is concurrent with the revocation. A landing is [checked again](../merging/revoked-token-lands-slow-merge.md). A new token of the same name was [a bug of its own](reused-token-name-authorizes-request.md).

**Test:** `http::access::a_request_that_reaches_the_leader_after_a_revocation_has_no_effect`.
