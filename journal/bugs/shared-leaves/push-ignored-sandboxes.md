# A leaf's `push` ignored its sandboxes' commits

**Found by** a tester (a model).

**How it showed.** With every hub down and a sandbox's commit unpushed, `weir push` in the leaf exited with 0, and `status` counted no write. The manual says to push before deleting a machine.

**Cause.** `push` waited only for the caller's identity, and `status` read only its outbox.

**Fix.** Outside a sandbox both cover every identity. See [the design](../../design/sandbox-accounting.md).

**Cost.** On a leaf that has had a sandbox, `push` scans one index table and asks its hub about the commits that it has not asked about on this connection. `commit --push` does neither.

**Test.** `the_push_and_status_of_a_leaf_cover_its_sandboxes_and_those_of_a_sandbox_do_not` in `crates/weir/tests/e2e/identities/accounting.rs`.
