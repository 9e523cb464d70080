# A connection whose response was not read outlived its token

**Found by** an independent tester (a model).

**How it showed.** A client fills a hub's connection limit with streams that it does not read. After `token revoke` they stay open, and other clients are still refused.

**Cause.** The token is checked when the response's body is polled, and nothing polls it while the socket's buffer is full. The kernel ends such a connection after 15 minutes.

**Fix.** A connection keeps the token of its latest response. While a write is blocked, it checks that token each second, and fails if it is revoked or has expired. A 401 to a client that reads is not blocked, so it still arrives.

**Cost.** One timer for each blocked response.

**Test:** `http::access::a_revocation_closes_the_connections_whose_responses_are_not_read`.
