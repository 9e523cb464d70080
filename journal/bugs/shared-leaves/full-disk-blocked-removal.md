# A full disk prevented the removal of the tree that filled it

**Found by** a tester (a model).

**How it showed.** `worktree remove --force` failed with `disk_full`.

**Cause.** The caller's proof of access was a new directory, and the removal wrote a new record.

**Fix.** The proof is an empty file, and the record is renamed. Accepting a client's report of `ENOSPC` as its proof was rejected, since a client can lie. A disk without free inodes still needs one file deleted first.

**Test.** `a_sandbox_that_has_filled_the_disk_can_be_removed` in `crates/weir/tests/e2e/identities/isolation.rs`.
