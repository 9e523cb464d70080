# The limit on the search for renames gives no wrong pair

**Suspected by** the authors (models): the search examines four candidates of a file, for three steps, and so might miss a rival and put an edit into the wrong file.

It cannot. A pair is selected only if both of its files were examined, which lists every candidate of each, examined or not, and only if it beats all of those that remain. A rival stops competing only when
it is itself selected, under the same rule. So the limit can only leave a file unpaired, which is an `edit_delete` conflict.

Past the limit of a million comparisons, files compete only with those of equal content or name, as [merging.md](../../../docs/reference/merging.md#renames) says. This argument does not cover that case.

**Test:** `search_from_one_file_finds_only_pairs_that_a_comparison_of_all_files_finds` in `crates/weir-history/src/merge/rename/mod.rs`. No code changed.
