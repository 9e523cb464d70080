# A conflicted merge of three heads dropped the checked-out commit's edit

**Found by** an independent tester (a model).

**How it showed.** Two heads conflicted in a file that they had renamed, and the checked-out one had edited it under its old name. In 3 of 8 merges that edit was in no file and in no conflict.

**Cause.** To show the checked-out commit as "ours", the heads are merged a second time in another order, and each conflict of the same kind takes that merge's file. There the markers made the file
too dissimilar for a rename, so the edit stayed at the old name. The new name was taken from the second merge, and the old one from the first.

**Fix.** The names that renames connect are taken from the second merge only if both merges agree on all of them, apart from the content of conflicts.
Comparing the two sets of renames was rejected: both have the rename if an earlier step followed it for another head.

**Cost.** In such a file the markers' "ours" can be another head.

**Test.** `our_edit_survives_a_conflict_of_two_other_heads_in_the_renamed_file` in crates/weir-history/tests/history/renames.rs.
