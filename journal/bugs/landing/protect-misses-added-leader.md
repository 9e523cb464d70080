# `branch protect` failed if another copy of the directory had added the leader

**Found by** an independent tester (a model), on the real programs.

**How it showed.** It ended with exit status 1 and `there is no hub "hub-4"`.

**Cause.** The leader's name came from the status, which includes the hubs' peers. Its address was looked up only in `admin.toml`.

**Fix.** The address comes from both.

**Cost.** None.

**Test:** `former_members::old_copy_of_the_directory_protects_a_branch_through_an_added_leader`.
