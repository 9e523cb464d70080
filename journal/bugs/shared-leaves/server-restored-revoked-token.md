# A mount server started the daemon with a revoked token

**Found by** a tester (a model).

**How it showed.** After `WEIR_TOKEN` was replaced, a killed daemon came back with the old one.

**Cause.** A server starts the daemon with its own environment, which it had inherited long before.

**Fix.** Each new daemon sends its token to the running servers. Storing it was rejected, since `WEIR_TOKEN` is for a token that is not to be on disk.

**Test.** `a_server_starts_a_daemon_with_the_token_of_the_last_one` in `crates/weir/tests/e2e/identities/secrets.rs`.
