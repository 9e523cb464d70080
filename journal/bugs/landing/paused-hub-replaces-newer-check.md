# A check result that waited at a paused hub replaced a newer one

**Found by** an independent tester (a model).

**How it showed.** CI sent `passed` to a paused hub, gave up without closing the connection, and recorded `failed` elsewhere. The hub resumed, and the result was `passed`.

**Cause.** The hub [fetches a fence](../replication/delayed-request-replaces-newer-value.md) for any HTTP request whose connection is open, so it took the request for a new one.

**Fix.** The kernel tells when the request arrived (`TCP_INFO`), and a fence tells how long the value has been unchanged. Both are durations, so no clocks are compared.
A request that is older than the value and than 250 ms gets 503 if the present result differs. A new leader reports the age of its leadership.

**By nature.** A request that is delayed before it reaches the hub's kernel, as in a proxy, looks like a new one.

A later request on the same connection [hid the delay](pipelined-bytes-hide-age-of-check.md).

**Cost.** One more number in a fence. A `PUT` that changes a result during an election must be repeated.

**Test:** `policy::a_result_that_waited_at_a_paused_hub_does_not_replace_a_later_one`, with the leader and a follower paused.
