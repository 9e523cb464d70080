# An open connection ignored a later mask

**Found by** a tester (a model).

**How it showed.** A client kept its connection, mounted over a directory, and its next commit took the hidden files.

**Cause.** The client's mount table was read once, before the thread was confined.

**Fix.** The thread keeps that file open, and reads it again when `poll` reports a change. Without `tree`, a writable view of the tree is preferred.

**Test.** `an_open_connection_respects_a_later_mask` in `crates/weir/tests/e2e/identities/isolation.rs`.
