# Two removals at once left one hub

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Two copies of the cluster's directory each removed one of three hubs, without `--force`. Both drained, and no push was acknowledged.

**Cause.** Each command counted the remaining hubs under the lock of its own directory.

**Fix.** A plain removal of a live hub holds a lock at the leader, of the kind that orders git pushes, from that count until its change is published.

**Cost.** Two entries of the tip log. Without a majority the command now fails before the hub drains. After a kill, the next removal waits for the lease, and a command that is paused for longer than that is not ordered.

**Test:** `former_members::concurrent_removals_from_two_copies_of_the_directory_leave_two_hubs`.
