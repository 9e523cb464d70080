# A command in a sandbox mounted a tree where the daemon could not use it

**Found by** an independent tester (a model).

**Symptom.** A tree's server was killed, and a sandbox ran `weir status` before the daemon had noticed. Every later command failed, on the host too, until a manual unmount.

**Cause.** A client that finds a dead mount starts a server, in its own mount namespace.

**Fix.** A server records its namespace. A client in another one first waits up to 10 s for the daemon to start a server.

**Cost.** That wait, if no daemon has used the tree. The sandbox then mounts it, and the host gets [an error that says what to do](mount-in-sandbox-is-read-as-deletions.md).

**Test.** `sandbox_leaves_it_to_the_daemon_to_replace_a_killed_server` in crates/weir/tests/e2e/working_tree/mounts.rs.
