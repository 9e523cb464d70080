# The soak's false conflict was the checker's

**Found by** the authors (models): one among 3,421 conflicts, in one soak.

**Cause.** After a conflicted `land`, the benchmark's agent took the tip that its leaf showed for the task's new base. That tip may be newer than the one that was merged. The resolution lacks the landings
in between, so its next `land` may rightly conflict with one of them, which the model took for part of the base.

**Fix.** The agent reads the merged tip from `merge_parents`. That also makes the check for ignored conflicts cover those landings. The product is unchanged.

**Evidence.** `weir-bench fleet local --hubs 3 --agents 24 --files 200 --rate 9000 --landing-share 1 --resolution-seconds 0.3 --duration 120`, on a shared machine and with more tasks than the agents could start:

| The agent records | Seed | Conflicts | Reported as false |
|---|---|---|---|
| The shown tip | 2 | 2,121 | 3 |
| The merged tip | 2 | 3,006 | 0 |
| The merged tip | 3 | 1,217 | 0 |

The soak's own records are gone, so that its conflict had this cause is an inference.
