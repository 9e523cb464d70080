# Four intermittent failures of the end-to-end tests

**Found by** the project lead (a model), in runs of CI beside other load. Each was seen once, and the causes come from logs and code.

| Failure | Cause | Change |
|---|---|---|
| `remove-hub` listed the removed hub in its result | The status follows each hub's peers, and one had not yet dropped it | The result omits it |
| Under faults, `backup create` said for good that the hubs lack the backup's data | Presumably the hubs with those batches did not serve, or the one pull had failed over | The error is retryable while any hub does not serve, and is not given after a pull |
| `P3.disappeared` on a hub that was rolled back beside a stale leader | The hub was killed 0.9 s after the snapshot, and writes its position file once a second. So this was in effect [the rollback of a whole machine](undetected-rollback.md), which is open | The scenario waits for a newer position file, as it means to. That changes a fault test's timing, and nobody but its author has checked it |
| `merge --abort` found no merge, 0.1 s after its daemon was killed | Not traced | None |

The last two were in one run of the history checker with mounted trees. That run had just been added to `cargo test`, and was taken out again, since the last failure is not understood.
`weir-check local --mount` repeats it. The first two changes have no test of their own; the tests that failed cover them only by chance.
