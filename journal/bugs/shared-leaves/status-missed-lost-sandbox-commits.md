# `status` miscounted the writes of sandboxes

**Found by** a model, by reading.

**How it showed.** After a restore that lost a removed sandbox's commits, `unacknowledged_count` was 0 until a `push`. After a kill before an acknowledgement and a revocation, it counted for good a commit that the hubs had.

**Cause.** `status` used only the outboxes and the last `push`.

**Fix.** On a leaf that has had sandboxes, it asks the hub about their commits, and waits for 0.5 s at most. A check in the daemon's maintenance was rejected, since a silent hub would delay the mounting of trees.

**Left.** A commit that two other hubs have acknowledged is counted until it reaches the leaf's hub.

**Cost.** A scan of the sandboxes' commits in the index, and a round trip if one is new to the connection. Not timed.

**Tests.** `the_status_of_a_leaf_counts_the_lost_commits_of_a_sandbox_without_a_push` and `the_status_of_a_leaf_counts_no_stored_commit_of_a_revoked_token_after_a_kill`, in `crates/weir/tests/e2e/identities/accounting.rs`.
