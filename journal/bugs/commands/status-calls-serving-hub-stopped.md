# `cluster status` called a serving hub stopped

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Loopback hubs that ran from copies of their configurations were `stopped`, and `cluster wait` never succeeded.

**Cause.** A loopback hub without a process id in the cluster's directory was not asked.

**Fix.** It is asked, and is `stopped` only if it does not answer either.

**Cost.** One refused connection for each stopped hub.

**Test:** `stores::status_asks_a_loopback_hub_that_runs_from_a_copy_of_its_configuration`.
