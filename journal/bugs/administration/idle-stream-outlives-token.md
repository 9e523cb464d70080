# An idle event stream outlived its token

**Found by** an independent tester (a model).

**How it showed.** `/v1/events` stayed open for up to 15 s after its token was revoked or had expired. It sent no event.

**Cause.** A stream's token was checked only before a write, and an idle one writes every 15 s.

**Fix.** A timer checks it every second.

**Cost.** One wake-up a second for each stream. It was not measured.

**Test:** `http::access::an_idle_event_stream_ends_when_its_token_is_revoked`.
