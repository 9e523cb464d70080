# An export omitted the branch `tags/v3` beside the tag `v3`

**Found by** a tester (a model).

**How it showed.** An export had the tag and no branch, without a warning. The same held for the git server's refs, and for a branch that an agent had made with `weir commit --branch tags/v3`.

**Cause.** Imports up to 0.6.0 left a commit that only a tag reaches as the open head of `tags/NAME`. An export therefore dropped every head of that branch which the tag names, whoever had written it.

**Fix.** It drops only an imported commit. An import gives a git branch below `tags/` a pointer as its head, as a git push already did. One function now decides that for both.

**Cost.** One manifest for each imported commit at which such a branch ends. A branch that an earlier release imported returns with the next import, which also reopens it once if it was closed or continued in weir.

**Test.** `branch_below_tags_is_exported_and_listed_beside_the_tag_of_its_name`, in crates/weir/tests/e2e/git_server/merged_branches.rs.

## The fix hid `weir/ID` of a commit that only a tag reaches

**Found by** a tester (a model), before any release had it. `git fetch origin weir/ID` failed with `couldn't find remote ref`.

**Cause.** The fix (bb033aa8) compared only the manifest, so it dropped every ref of that commit, and not just `refs/heads/tags/NAME`.

**Fix.** `ExportedTags::replaces_head` compares the branch again.

**Test.** `commit_that_only_a_tag_reaches_is_fetched_by_its_manifest_id`, in the same file. It fails with that error without the fix.
