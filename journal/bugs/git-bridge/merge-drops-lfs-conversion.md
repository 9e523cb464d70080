# A landing's merge undid a conversion to Git LFS

**Found by** an independent tester (a model).

**Symptom.** A person ran `git lfs track` and `git add --renormalize`, and pushed to `main`, which had moved. In git, the merge had the new `.gitattributes` and the
old blob, so each new clone showed the file as modified. Agents had the right content.

**Cause.** The conversion does not change a manifest's files, and the export took a merge's unchanged entries from one parent.

**Fix.** The export of a merge takes the other parent's entry for an unchanged file that gains `filter=lfs` in the merge, or that a commit of that side converted.
It does so only for merges with the extension `attributes`, so those of earlier releases keep their git ids.

**A first version** read only the parent's own header. It dropped a conversion if both sides had the attribute already, and the converting commit had a child. The export now
searches the merged commits. Comparing every LFS file would need a request to git for each, in every merge.

**Cost.** For each merge, a search for its merge base and a read of the merged commits' headers, and one request to `git fast-import` for each such file.
A tester (a model) found that the search made an export of 3,000 tasks with one base take 22 s of CPU time instead of 0.7 s. It now runs only if a `.gitattributes` contains `lfs`, and that export takes 0.8 s.
With Git LFS, the landings of one export share a set of their tips' ancestors, which gives the same commits without a walk for each.
The tests are `an_export_without_lfs_searches_for_no_merge_bases` and `an_export_with_lfs_is_linear_in_the_number_of_tasks` in weir-git.

**Test.** `external_tools_a_landing_with_a_merge_keeps_a_conversion_to_a_pointer` in crates/weir/tests/e2e/git_server/lfs.rs.
`a_merge_keeps_the_conversion_of_a_file_that_already_had_the_lfs_attribute` in git.rs covers the second case.
