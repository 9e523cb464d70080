# A merge is refused after a hook's `git stash --keep-index` (open)

**Found by** an independent tester (a model). It is a regression from [another fix](hook-stages-edit-of-stashed-path.md).

**How it shows.** `pre-commit` runs `git stash --keep-index -- PATH`, leaves that stash, formats the file and stages it. The commit fails each time, although nothing was undone. `--no-verify` commits it.

**Cause.** git does not record `--keep-index`: the stash and its reflog entry are the same without it, and the hook's `git add` replaces the index entry that would show it.

**Open.** Only the file's content differs, and a formatter may rewrite the merged lines. No fix was built. The other fix stays, since without it such a hook without `--keep-index` silently drops the other side's change.

**Test.** `hook_that_leaves_a_stash_with_keep_index_may_format_a_merged_file` in `crates/weir/tests/e2e/git_directory/hooks.rs` is expected to fail.
