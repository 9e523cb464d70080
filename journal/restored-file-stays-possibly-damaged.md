# A file that git restored stays `possibly_damaged` (open)

**Found by** an independent tester (a model).

**How it shows.** A file is absent at `weir git init`, and `git restore` brings it back. Some commits later, its deletion is refused without `--allow`.

**Cause.** Its entry in `ambiguous_files` ends only when weir commits or overwrites that path.

**Why it is open.** It was found too late, and no fix was tried. A commit could drop the entries of intact files, but must sync them first, since crash recovery uses the same entries.
[The change that caused it](sparse-checkout-without-flags.md) stays, since it prevents silent deletions.

**Test** (expected to fail). `file_that_git_restored_after_git_init_can_be_deleted_later` in `crates/weir/tests/e2e/git_directory/settings.rs`.
