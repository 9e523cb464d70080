# Replicas can disagree on `pushed_by` (open)

**Found by** the authors (models), in their journal.

**How it shows.** Two tokens push the same manifest to different hubs before either hub has the other's batch. Each replica names the token whose batch it got first.

**Cause.** Pushes have no global order, since both sides of a partition accept them. Both names are those of authenticated pushes of that manifest.

**Options,** all rejected on paper. The least name would converge, but would let any later pusher take over a commit's attribution, on whose behalf the leader
lands heads. The earliest time needs a time in each batch, which changes the store's format and trusts the hubs' clocks. Ordering pushes through the leader would
make them need a majority.

A commit that a hub fetched from a leaf by its id, as from one with a read-only token, has no `pushed_by`. That is right: no token pushed it.

**Test:** the expected failure `known_issues::landing::hubs_agree_on_the_pusher_of_a_commit_that_two_tokens_pushed_concurrently`.
