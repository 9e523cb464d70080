# The git server exited when waiting clients used up its descriptors

**Found by** a tester (a model), with 600 clients, 1,024 descriptors and no majority of the hubs.

**Cause.** Each request that waited for the tips held a connection to the daemon. The loop that keeps the daemon running then failed to connect, and ended the process.

**Fix.** That loop logs an I/O error and continues. Waiting requests share one pull, which must have begun after each of them.

**Cost.** A request may wait for the end of a running pull before its own begins. Not measured.

**Test.** `server_outlives_the_exhaustion_of_its_descriptors`, in crates/weir/tests/e2e/git_server/faults.rs. It covers the loop, and not the sharing.
