# A lost result on the socket made a second revert

**Found by** the authors (models), whose manual described it.

**How it showed.** A client without `keep_record` that was killed, or timed out, as its result arrived repeated `revert HEAD`, and undid its own revert.

**Cause.** The daemon deleted the operation's record before it sent the result.

**Fix.** It deletes the record once the result has left the socket's queue (`SIOCOUTQ`) without the error that Linux sets when a peer closes with unread data
(`unix_release_sock` sets it before it empties the queue). A request on another connection first settles that question for its own record.

| Rejected | Why |
|---|---|
| Make `keep_record` the default | Existing clients delete no record, so each deliberate second `revert HEAD` would do nothing |
| Take the next request on the connection as the receipt | A client may open a connection for each request |

A client that reads the result and then loses it sends the same bytes as one that means a second revert, so no daemon can tell them apart. That is what `keep_record` remains for.
A daemon that is killed in the moment after the client's read leaves the record, and the next such request is then taken for a retry, with a notice.

**Cost.** The connection's thread polls until the client has read, first after 50 µs and at most every 50 ms. Not measured.

**Test:** `socket_api::request_whose_result_the_client_has_not_read_is_retried_by_default`.
