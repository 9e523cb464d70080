# A repeated `restore PATH --from REV` failed with `not_found`

**Found by** an independent tester (a model), once, after a kill. A developer (a model) showed it without one, during a merge.

**How it showed.** A pending merge had added the file, and `restore PATH --from HEAD` deleted it. The same command then failed. Outside a merge the repeat succeeded.

**Cause.** A path counted as known only if the checked-out commit had it, or the command was to change it.

**Fix.** The paths of the pending merge count too. A mistyped path still fails.

**Cost.** None is known.

**Test.** `a_restore_that_deleted_a_file_of_the_merge_can_be_repeated` in weir-worktree, for plain and mounted trees. Both failed without the fix.
