# A sandbox's command was forbidden during a remount

**Found by** the history checker, once in about 100 kills of mounts' servers.

**How it showed.** A `checkout` in a sandbox failed with `forbidden`, "/task is not the tree of this socket", which is not retryable.

**Cause.** The daemon reads a client's mount table once for each connection, and looks there for the tree's present device. A new mount has another.

**Fix.** If the device has changed since then, the error is `unavailable`.

**Rejected.** Reading the table again: Landlock has confined the connection's thread by then.

**Test.** `a_connection_from_before_a_new_mount_uses_that_mount` in `crates/weir/tests/e2e/identities/boundary.rs`.
