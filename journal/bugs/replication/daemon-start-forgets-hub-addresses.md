# A daemon that started while the resolver was down reached no hub

**Found by** a tester (a model), on the real programs.

**How it showed.** With hubs that have DNS names, a running daemon pushed through an outage of the resolver. After its restart, `commit --push` timed out.

**Cause.** The last good addresses were only in memory.

**Fix.** A leaf saves them in `.weir/hub-addresses.toml` when they change, and loads them when it starts. TLS rejects a server that has taken over an address.

**Cost.** After a hub's address has changed, a resolver that takes over 100 ms lets the first attempt go to the old one.

**Test:** `a_lookup_is_saved_and_a_saved_address_serves_while_the_resolver_fails`.
