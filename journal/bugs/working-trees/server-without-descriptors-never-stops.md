# A mount's server without a free descriptor never stopped

**Found by** a tester (a model).

**How it showed.** With a limit of 16 descriptors, `clone --mount --timeout 3` failed, and then waited for ever for its server to stop.

**Cause.** The server's listener ended when `accept` reported the socket's shutdown. Without a free descriptor, `accept` fails with `EMFILE` first.

**Fix.** After any other error, the listener polls the socket for its shutdown.

**Left.** With a limit of exactly 15, the clone still waits for ever, for the first line of a server that is running. The cause is unknown.

**Test.** `server_without_a_free_descriptor_stops` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
