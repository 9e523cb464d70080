# `close` without a daemon never fetched its head

**Found by** an independent tester (a model).

On a scoped leaf without a daemon, `weir close ID` of a head outside the scope timed out every time, while all hubs served.

**Cause.** Without `--push`, the command opened the leaf offline. So it also asked no hub for the heads of a branch.

**Fix.** It connects, as `checkout` does, unless the revision is `HEAD`. It still closes a local head while the hubs are down.

**Cost.** Like any command that connects, it may send earlier commits of the leaf. On a scoped leaf it waits for one lookup.

**Test.** `close_without_a_daemon_fetches_heads_outside_the_scope` in `crates/weir/tests/e2e/scope.rs`.
