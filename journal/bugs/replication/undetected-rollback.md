# The exceptions to P3

**Found in** the authors' own manual (models). The second is closed. The others are open: each needs two faults at once, and no rule closes it and keeps the other promises.

| The hub | Has the same files, memory and messages as | Which must |
|---|---|---|
| Is rolled back with its position file, and reaches only a peer that missed the same pushes | A hub that restarts with its cluster while the third is dead | Serve (P5; `a_cluster_restarts_with_one_hub_dead_for_good`) |
| Has lost its last frame in both files and its power within a second of writing it, and reaches only such a peer | The same hub after a torn write | Serve |
| Resumes from a snapshot of its memory, and reaches no peer | The same hub at the moment of the snapshot, if a partition began then | Answer at least until it notices the partition |

A hub is a function of those inputs, so it answers in both runs or in neither. The same holds for the revocations that it has lost.

## What we tried

| Rule | Result |
|---|---|
| Wait for every peer after each start | It closes the first two rows. While one hub is dead, no other can restart: [23 of 10,000 seeds broke P5](../../design/rollback-detection.md#how-long-to-wait) |
| Skip a peer only if a reached one saw this hub's last process exit | That witness can have missed a later process, which ran beside the skipped peer. After a power failure there is no witness |
| Wait for a majority | Two holders of a push need not be in it |
| Write the position file before a manifest is shown | With an fsync, it closes the second row only, and delays every push. [Built](rollback-within-a-second.md) |
| Ask a peer before each read | It closes the third row. An isolated hub would answer nothing, and each read would cost a round trip. Not built |

The eight seeds of the earlier sweep no longer replay, and were not traced.

**Tests.** `a_rolled_back_machine_that_reaches_only_a_stale_peer_shows_what_it_showed` and `an_isolated_hub_that_resumes_from_a_memory_snapshot_shows_what_it_showed` in
`crates/weir-sync/tests/protocol/known_issues.rs` are expected to fail.
