# A test left a hub running

**Found by** an author (a model).

**How it showed.** A hub of an end-to-end test outlived the test. Which test it was is not recorded.

**Cause.** Dropping a test's `Cluster` killed the hubs that the last `cluster status` had listed. That omits a hub which the cluster's directory no longer lists, although it may still run.

**Fix.** The drop also kills the owner of the lock on each `NAME.pid` in the directory, if its command line names the test's own directory. The product is unchanged.

**Test.** `dropping_a_cluster_stops_a_hub_that_its_status_omits` in crates/weir/tests/e2e/support/cluster.rs fails without the fix.
