# A resolved `directory_rename` conflicted again in a merge of four heads

**Found by** an independent tester (a model), as a regression of [an earlier fix](third-head-hides-conflict.md).

**How it showed.** Two heads had a `directory_rename` conflict. Two others had its resolution, and each had edited the file. 2 of 12 merges of all four reported the conflict.

**Cause.** The conflict was dropped only if one head had the resulting file, and neither had both edits.

**Fix.** It is dropped if the heads that have the file at the resulting path merge to that result. Comparing only the paths was rejected: the side that put the file into the old directory would pass too.

**Cost.** One more merge of such a file.

**Test.** `a_resolved_move_into_a_renamed_directory_does_not_conflict_after_two_heads_edit_the_file` in crates/weir-history/tests/history/replay.rs.
