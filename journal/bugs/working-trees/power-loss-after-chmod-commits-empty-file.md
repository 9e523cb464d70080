# After a `chmod` and a power loss, an emptied file was committed

**Found by** an independent tester (a model).

**How it showed.** A checkout wrote a script, the agent made it executable, and the power failed. The next commit landed it with 0 bytes. An append likewise hid the old content, followed by zeros.

**Cause.** A file whose mode no version had never counted as torn, although a mode reaches the disk before the data. The zeros of a lost append fill no sector.

**Fix.** After a reboot or a failed sync, both are `possibly_damaged`. A file that differs only in its mode is still an edit.

**Test.** `a_lost_write_is_not_taken_for_an_edit_after_a_chmod_or_an_append` in `crates/weir-worktree/src/tests/ambiguous_edits.rs`.
