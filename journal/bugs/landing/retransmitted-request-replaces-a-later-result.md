# A retransmitted HTTP request replaced a later check result

**Found by** a tester (a model). CI sent `passed` on a connection whose packets were dropped, repeated it on another hub, and later recorded `failed`. After the heal its kernel retransmitted the first request, and the commit landed.

**Cause.** The hub measured a request's age from its arrival. [An earlier entry](../replication/delayed-request-replaces-newer-value.md) said that HTTP gives nothing else, which was wrong: a request is no older than the previous response on its connection.

**Fix.** A request counts as given up from 250 ms after that response, or after the connection's start. If another value was set since then, it gets 503, and a client that is still there repeats it.
The 250 ms keep a client's own previous change from refusing its next one. Pauses have the same rule.

**Cost.** One 503 when a pooled connection was idle while another set the same result.

**Open:** a proxy that holds a request, and opens its connection to the hub afterwards. The hub then gets the same bytes at the same times as for a new result from a rerun, which must be accepted. So no rule of the hub alone is right for both.
`weir check set` is not affected, since it needs two round trips. These were compared on paper:

| Option | Why not |
|---|---|
| Refuse a result that replaces another once, and take its repeat | A client that retried through the proxy has left two copies there. Every rerun would fail once at each hub |
| Redirect to a URL with the fence | Clients that follow the manual need not follow redirects |
| A required `If-Match` | It is right, and breaks every existing client. An optional one leaves the default as it is |

`check_result_that_a_proxy_has_held_replaces_no_later_one` is the expected failure.

**Test:** `unhealthy_hubs::request_on_an_idle_connection_replaces_no_result_that_was_set_meanwhile`.
