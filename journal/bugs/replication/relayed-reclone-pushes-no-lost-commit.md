# `reclone` of a relayed leaf did not push what restored hubs had lost

**Found by** an independent tester (a model), as a lead.

**How it showed.** After a restore, the command succeeded, and the hubs still lacked a commit that the leaf showed. The runbook says that it sends those.

**Cause.** The new store took its feed from the relay, which had the lost batches, so the hubs seemed to be current.

**Fix.** The download comes from a hub. The leaf uses its relay again afterwards.

**Cost.** That download crosses the network.

**Test:** `reclone_of_a_relayed_leaf_pushes_the_lost_commits_of_other_agents` failed before.
