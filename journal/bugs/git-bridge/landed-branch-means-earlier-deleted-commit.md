# A landed branch meant a commit that git had deleted before

**Found by** an independent tester (a model).

**Symptom.** git deleted a branch and pushed an older commit to it, which landed. `git fetch` of the branch failed, and `weir checkout` gave the deleted commit.

**Cause.** Closed heads rank by their commits' times, which say nothing about the order of pushes.

**Fix.** A git push of a commit that is not newer than a deletion on its branch adds a manifest that points at it, with a later time and the commit's author.

**Cost.** That manifest, and a list of the branch's closed heads for each push.

`weir git import` adds one too, as `imported_branch_that_landed_does_not_mean_an_earlier_deletion_of_a_newer_commit` shows. A scoped leaf that lacks the deletion
cannot, since an import works offline: `branch_that_a_scoped_leaf_imported_does_not_mean_an_earlier_deletion` is expected to fail.

**Test.** `landed_branch_does_not_mean_an_earlier_deletion_of_a_newer_commit` in crates/weir/tests/e2e/git_server/branches.rs.
