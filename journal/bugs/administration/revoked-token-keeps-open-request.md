# A revoked token wrote through a request that it had opened earlier

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A client sent the headers of `POST /v1/manifests` with a chunked body. The operator revoked the token, and new requests got 401.
35 s later the client sent the body, and the manifest landed on `main`. A space every 30 s kept the request open without limit.

**Cause.** The middleware checked the token once, before the handler. Tags, checks and events checked again by themselves; the other routes did not.
The same mistake let a revoked token read: a `GET` with `wait_seconds=600` returned a manifest that was written after the revocation, and a download
went on to its end.

**Fix.** The middleware checks the token before every poll of the handler's future, and before each piece of a streamed response. A timer polls a
waiting handler every 100 ms. The handler is then dropped, which also cancels a landing that waits for a leader. The event stream's own check is gone.

**Rejected.** A check before each store and each landing, as tags had. That is how the routes came to differ, and it leaves out reads. A limit on the
length of a request would break large uploads, and only shorten the window.

**What remains, by nature.** A request that the hub had already passed to the leader when it applied the revocation is concurrent with it. It may take
effect, although its client gets 401. The leader now [checks it again](revoked-token-lands-forwarded-request.md).

**Cost.** One hash and one lookup for each poll, and one timer for each request. It was not measured.

**Tests.** `a_write_that_was_opened_before_a_revocation_has_no_effect` and `a_read_that_was_opened_before_a_revocation_ends`, in
crates/weir/tests/e2e/http/access.rs. Both got 200 without the fix.
