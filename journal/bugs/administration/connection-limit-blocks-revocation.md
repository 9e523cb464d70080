# A token that filled the connection limit could not be revoked

**Found by** an independent tester (a model).

**How it showed.** One token's event streams took every client connection of each hub. `token revoke` and `cluster status` were refused.

**Cause.** The limit applied before any token was read.

**Fix.** At the limit, a hub looks at the connection's first TLS record, and admits up to 8 more that have the administrator's token. A reserve for any client would be filled in the same way.

**Cost.** A client that sends nothing gets its refusal 0.5 s later.

**Test:** `protocol::token_that_fills_the_connection_limit_of_every_hub_is_revoked`.
