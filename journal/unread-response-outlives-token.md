# A connection whose response is not read outlives its token (open)

**Found by** an independent tester (a model).

**How it shows.** A client fills a hub's connection limit with streams that it does not read. After `token revoke` they stay open, and other clients are still refused.

**Cause.** The token is checked when the response's body is polled, and nothing polls it while the socket's buffer is full. The kernel ends such a connection after 15 minutes.

**Why it is open.** It was found too late for an attempt. The check belongs beside the connection's own future, where it must not cut off a 401 that is being sent.

**Test:** the expected failure `http::access::a_revocation_closes_the_connections_whose_responses_are_not_read`.
