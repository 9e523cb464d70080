# Four intermittent failures of the end-to-end tests

**Found by** the project lead (a model), in runs of CI beside other load. Each was seen once, and the causes come from logs and code.

| Failure | Cause | Change |
|---|---|---|
| `remove-hub` listed the removed hub in its result | The status follows each hub's peers, and one had not yet dropped it | The result omits it |
| Under faults, `backup create` said for good that the hubs lack the backup's data | Presumably the hubs with those batches did not serve, or the one pull had failed over | The error is retryable while any hub does not serve, and is not given after a pull |
| `P3.disappeared` on a hub that was rolled back beside a stale leader | The hub was killed 0.9 s after the snapshot, and writes its position file once a second | [The hub detects it](../replication/rollback-within-a-second.md) |
| `merge --abort` found no merge, 0.1 s after its daemon was killed | The abort had taken effect, and was repeated | [The repeat succeeds](../merging/repeated-abort-finds-no-merge.md) |

The last two were first answered by [easing the checker](eased-checks.md#since-c3cb4a4), which was undone.

**Tests.** `result_of_a_removal_omits_the_hub_although_an_isolated_one_still_lists_it` covers the first, and `rolled_back_majority_replaces_no_tip_although_an_isolated_hub_has_every_batch`
the retryable error. A backup whose only pull fails over has no test.
