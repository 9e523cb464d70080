# A sandbox without sockets could push through a read-only leaf

**Found by.** The authors' own journal and manual (models).

**How it showed.** With `connect` denied and the leaf mounted read-only, `blob put`, `tag`, `push` and a commit in an added tree still reached the
hubs.

**Cause.** The daemon's FIFOs open on a read-only mount, and the daemon checked write access only to a working tree that an operation used.

**Fix.** Over the FIFOs, every operation but a query needs the proof that the client can create a file in the leaf's `.weir`. Such a client could
write the store, which the daemon pushes, so the FIFOs give it nothing more. `daemon stop` needs no proof, since it publishes nothing.

**Rejected.** Only queries over the FIFOs: a sandbox with a writable leaf could not commit while a daemon runs, although it can without one.

**Cost.** A sandbox that denies sockets and runs in an added tree now needs the leaf's `.weir` writable. One more round trip for each such command.

**Test.** `sandbox_without_sockets_writes_nothing_through_a_read_only_leaf` in `crates/weir/tests/e2e/sandboxes.rs`.
