# Replicas disagreed on `pushed_by`

**Found by** the authors (models), in their journal.

**How it showed.** Two tokens pushed the same manifest to different hubs before either hub had the other's batch. Each replica named the token whose batch it got first.

**Cause.** Pushes have no global order, since both sides of a partition accept them.

**Fix.** A batch's pusher is the token's name and the clock of the hub that took the push. Each replica indexes the earliest, and of two in one second the least name. The time follows the name in
the same text, so no log entry changes its layout. A wrong clock can make the later push win, but on every replica alike, and only between two authenticated pushes of that manifest.

**Rejected.** The least name alone converges too, but a much later push through a partitioned hub would take over the attribution. Ordering pushes through the leader would make them need a majority.

**Cost.** 11 bytes for each batch and each indexed manifest. On the side that took the later push, the name changes once. What 0.4.0 has indexed stays until the index is rebuilt.

A commit that a hub fetched from a leaf by its id, as from one with a read-only token, has no `pushed_by`. That is right: no token pushed it.

**Test.** `hubs_agree_on_the_first_pusher_of_a_commit_that_both_sides_of_a_partition_took` in `crates/weir/tests/e2e/pushers.rs`.
