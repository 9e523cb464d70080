# An import turned tags into open tasks

**Found by** a tester (a model), who imported a public project with five tags outside its branches.

**How it showed.** `heads --open` and `heads --path` listed `tags/v1.0`, and the CI runner tested it.

**Cause.** A commit that only a tag reaches gets the branch `tags/NAME`, whose head nothing closed. A git push of such a tag did the same.

**Fix.** The import or push closes that head. An import also closes those that an earlier one left. If the tag is not kept, the head stays open, since nothing else names the commit.

**Cost.** One manifest for each such tag. An export between an import and the push that creates its tags lacks those commits.

**Test.** `commit_that_only_a_tag_reaches_is_no_open_task`, in crates/weir/tests/e2e/git_server/merged_branches.rs.
