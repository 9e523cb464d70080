# A test gave its hub a port that it had released seconds earlier

**Found by** CI, once in two runs on one day. `new_cluster_waits_for_a_bootstrap_that_reaches_every_hub` timed out while it waited for its second hub.

**Cause, not proven,** since the hub's output was not kept. The test took two ephemeral ports, closed them, and started the second hub over 3 s later. Meanwhile any connection or listener of another test could get that port.

**Fix.** It reserves both as `weir cluster up` does, below the ephemeral range. No assertion, limit or load changed, and no other end-to-end test releases a port that it needs later.
