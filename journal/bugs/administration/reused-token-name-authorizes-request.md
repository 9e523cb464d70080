# A new token authorized the forwarded request of a revoked one

**Found by** the authors (models), from reading. A test then showed it on the real programs.

**How it showed.** A landing and a tag were stalled on their way to the leader. Their token was revoked, and one of the same name created. Both then took effect.

**Cause.** The leader [checked only the name](revoked-token-lands-forwarded-request.md).

**Fix.** A revocation covers every token of a name, so the number of its revoked tokens tells old from new. The hub records that number when it takes a request, and forwards it.
The leader refuses the request if its own number is higher, also after a slow merge.

**Cost.** One number in each forwarded request. A hub that has a new token and lacks the earlier revocation gets a retryable error.

**Test:** `http::access::a_new_token_of_the_same_name_does_not_authorize_a_forwarded_request`.
