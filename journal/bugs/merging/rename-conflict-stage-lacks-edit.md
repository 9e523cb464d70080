# Keeping one of two renames dropped the other side's edit

**Found by** an independent tester (a model).

**How it showed.** Both sides rename a file, and one edits it. After `weir merge`, keeping the other side's name lost that edit. After `git merge` both names have it.

**Cause.** weir's merge left each side's own version at its name, and git's the merged one. So staging the merge's result alone changed nothing.

**Fix.** Both names get the merged file, and git's index has it as the stage of the side with that name. If the edits overlap, both names are `content` conflicts, so that a commit checks their markers, and each has all three stages.
A binary file keeps each side's version, as in git. So does a file if the other side has added its own at one of the names.
Virtual bases are unchanged, since stored merge records refer to them.

**Cost.** The merged file is stored even if the merge is aborted. Overlapping edits are reported as `content` instead of `rename_rename`. The counts of the 26,524 comparisons with git in docs/reference/merging.md are unchanged.

**Tests.** `both_names_of_a_file_that_was_renamed_twice_have_both_sides_edits` in crates/weir-history/tests/history/merge.rs. `git_checkout_of_one_of_two_renames_keeps_the_other_sides_edit`, which was an expected failure,
and `index_has_all_three_versions_of_a_conflicted_file_that_both_sides_renamed` in crates/weir/tests/e2e/git_directory/conflicts.rs.
