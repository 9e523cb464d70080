# A sandbox that had used every inode could not be removed

**Found by** a model, by reading.

**Cause.** The caller of `worktree remove --force` proves its access by creating an empty file, which failed with `disk_full`.

**Fix.** A leaf with sandboxes keeps one empty file. The daemon deletes it after that error, asks for the proof again, and creates it again. Accepting the error as a proof was rejected, since the client reports it.

**Left.** A sandbox that still creates files can take the freed inode first. Stop it before the removal.

**Cost.** One empty file.

**Test.** `a_sandbox_that_has_used_every_inode_can_be_removed` in `crates/weir/tests/e2e/identities/isolation.rs`.
