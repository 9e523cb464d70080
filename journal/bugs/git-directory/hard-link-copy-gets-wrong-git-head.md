# A copy from `cp -al` got the original's `HEAD`

**Found by.** An independent tester (a model).

**How it showed.** git failed with `bad object HEAD` in a copy that was made while an update of `.git` was pending.

**Cause.** The update writes into the placeholders, which the copy shared.

**Fix.** A placeholder with another link is replaced by a new file.

**Cost.** A reader that already waits on such a placeholder reads it and not the update. git opens `HEAD` again, so it is not affected.

**Test.** `hard_link_copy_does_not_get_the_originals_update` in `crates/weir/tests/e2e/git_directory/deletion.rs`.
