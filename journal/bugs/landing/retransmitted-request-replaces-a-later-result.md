# A retransmitted HTTP request replaced a later check result

**Found by** a tester (a model). CI sent `passed` on a connection whose packets were dropped, repeated it on another hub, and later recorded `failed`. After the heal its kernel retransmitted the first request, and the commit landed.

**Cause.** The hub measured a request's age from its arrival. [An earlier entry](../replication/delayed-request-replaces-newer-value.md) said that HTTP gives nothing else, which was wrong: a request is no older than the previous response on its connection.

**Fix.** A request counts as given up from 250 ms after that response, or after the connection's start. If another value was set since then, it gets 503, and a client that is still there repeats it.
The 250 ms keep a client's own previous change from refusing its next one. Pauses have the same rule.

**Cost.** One 503 when a pooled connection was idle while another set the same result.

**Not covered:** a proxy that holds a request, and opens its connection to the hub afterwards.

**Test:** `unhealthy_hubs::request_on_an_idle_connection_replaces_no_result_that_was_set_meanwhile`.
