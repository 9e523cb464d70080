# Recovery from a killed update reversed later edits

**Found by.** The authors' own journal and manual (models). The moved directory is from an independent tester (a model).

**How it showed.** After a kill, deleting, moving, truncating or reverting one of the update's files was taken for its unfinished write, and undone. A
directory that was moved back from a backup after a commit and a kill was "repaired".

**Cause.** The journal says which files an update writes, and not how far it got. In the second case, a new entry in the directory hid the timestamp
of its rename.

**Fix.** An update appends the start and the end of each write to an unsynced log (`update/write_log.rs`). While the page cache has survived, a file
that differs from what the log says is an edit, and the update is undone around it. A file below a directory that has changed is kept, and needs
confirmation, unless a loss is known. What remains cannot be told apart: a file that was being written at the kill may itself be absent or cut short,
and after a power loss the log may be too.

**Rejected.** Writing every file by rename: it cannot tell a deleted new file from one that was not written yet. A mapped log: a full disk would raise
`SIGBUS`.

**Cost.** Two small appends for each written file, and one new file for each update. Not measured.

**Test.** `a_deletion_truncation_or_move_after_a_killed_update_is_kept` and `a_directory_that_was_moved_back_after_a_commit_is_not_repaired` in
`crates/weir-worktree/src/tests/lost_writes.rs`.
