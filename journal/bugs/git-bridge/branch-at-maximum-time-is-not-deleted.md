# A branch with a commit dated after 9998 could not be deleted

**Found by** a tester (a model).

**Cause.** Such a commit gets the latest time that a manifest can have, and a deletion took a time one microsecond after the branch's newest head.

**Fix.** A deletion's time stops at that maximum, and a later push need not follow such a deletion in time.

**Test.** `branch_with_a_commit_after_the_maximum_time_can_be_replaced_deleted_and_created_again`, in crates/weir/tests/e2e/git_server/faults.rs.
