# A shared leaf listed a head as open after its acknowledged close

**Found by** a tester (a model).

**How it showed.** The daemon was killed just after a sandbox's `close --push`, and the sandbox's token was revoked. Other trees of the scoped leaf then listed the head as open for good.

**Cause.** The acknowledgement was not durable, so the close was withheld again, and [a withheld close closes nothing](refused-close-changed-other-trees.md). Only a full leaf asked its hub about withheld manifests for which no request waited.

**Fix.** Every leaf asks, on each new connection and then every five seconds.

That left the head open until a hub had answered. So a sandbox's `close --push`, and a `push` after a `close`, now sync the acknowledgement before they confirm it.

**Cost.** Not timed. One query per interval, only while a manifest is withheld, and one fsync for each close of a sandbox.

**Tests.** `a_kill_loses_no_acknowledgement_of_a_confirmed_close` and `an_acknowledged_close_stays_in_effect_after_a_kill_and_a_revocation` in `crates/weir/tests/e2e/identities/accounting.rs`.
