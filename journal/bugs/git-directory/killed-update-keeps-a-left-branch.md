# A killed update turned weir's own branch into git's

**Found by** the history checker, in a run that killed daemons and never ran git.

**How it showed.** Each `weir commit --branch NAME` failed with "weir does not have git's private commits", and named a commit that weir had written.

**Cause.** An update saves its record and then replaces `packed-refs`. After a kill between the two, the repair read the old `packed-refs`, whose branch the record no longer listed, and kept it as one that git had made.
If that update had also pruned the branch's commits from the record, they counted as private.

**Fix.** The record also has the refs that its update replaces, with the hash of the packed refs that had them. While that hash still matches, they are weir's.

**Rejected.** Those refs without the hash: weir would delete a branch that the user has made again at the same commit. Writing `packed-refs` first: it would name commits that no record has.

**Test.** `branch_that_a_checkout_has_left_is_deleted_after_an_interrupted_update` in `crates/weir/tests/e2e/git_directory/cancellations.rs`.
