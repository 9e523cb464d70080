# A restored cluster could not remove two replaced hubs

**Found by** an independent tester (a model).

Two added hubs were replaced at their own addresses after the last backup. After a restore the hubs waited for both, and `remove-hub` of either failed because of the other's address.

**Cause.** The command validates the remaining members before it writes them to the directory's files, and two of them shared an address.

**Fix.** It leaves out a member whose address the directory has given to another member. As with any two such hubs, the first removal ends with exit status 4 until the second is made.

**Cost.** None.

**Test.** `restored_cluster_removes_two_hubs_whose_addresses_were_used_again` in `crates/weir/tests/e2e/replaced_hubs.rs`.
