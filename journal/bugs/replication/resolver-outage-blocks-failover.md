# An outage of the resolver blocked failover

**Found by** a tester (a model), on the real programs.

**How it showed.** The hubs had DNS names, name resolution failed, and a leaf's hub died. Its pushes timed out, although two hubs served.

**Cause.** A lookup was kept for eight times its duration, and nothing else remembered an address.

**Fix.** A process keeps each host's last good addresses, and uses them if a lookup fails or takes over 100 ms. The lookup goes on, and replaces them. TLS proves the hub's name, so a stale address costs one attempt.
Most leaves have never dialed a second hub, so a daemon looks up all of them when it starts.

**Left.** The addresses are in memory, so a process that starts during the outage has none.

**Test.** `last_good_addresses_outlast_a_failing_or_hung_resolver_until_it_gives_others` in weir-node.
