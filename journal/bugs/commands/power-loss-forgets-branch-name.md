# A power loss made a tree forget the branch name that it had chosen

**Found by** the history checker under `power_loss.py`, in its third run. After a power loss, agents' commits on their own branches failed with `already_exists`, 38 times.

**Cause.** A tree records the names that it chose, and wrote that record without a sync. Its commits on that branch were durable. By reading, the loss also turned off the check that keeps `merge --all-heads` and `land` from taking the head of another tree that chose the same name at the same time.

**Fix.** The record is synced. The records that release a name still are not: their loss only keeps that check on.

**Cost.** One `fdatasync` for each new branch name, in `checkout --new-branch` or the first `commit --branch`, and two syncs of directories for a tree's first. Not timed by itself.

**Test.** `external_tools_show_that_a_new_branch_name_is_synced_before_its_first_commit`.
