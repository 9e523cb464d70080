# A file that git restored stayed `possibly_damaged`

**Found by** an independent tester (a model).

**How it shows.** A file is absent at `weir git init`, and `git restore` brings it back. Some commits later, its deletion is refused without `--allow`.

**Cause.** Its entry in `ambiguous_files` ends only when weir commits or overwrites that path.

**Fix.** `status` and `commit` drop the entry of an absent file that has its tracked content again. They sync it first, since crash recovery uses the same entries.
If no weir command saw the file restored, the tree is as it was before, and the deletion still needs `--allow`.

**Cost.** One fsync of each such file, its directories and the journal.

**Test.** `file_that_git_restored_after_git_init_can_be_deleted_later` in `crates/weir/tests/e2e/git_directory/settings.rs`.
