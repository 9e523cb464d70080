# After a restore, a full leaf with another agent's lost commit could not be recloned

**Found by** an independent tester (a model). Without a daemon, `reclone` exited 4 with "the hub is behind this leaf" in 15 attempts over 75 s.
With one it did the same while other agents pushed.

**Cause.** The new store must show every manifest of the old one, and got them only from the hubs. A leaf pushes only its own commits again. Hubs fetch the others
by reconciliation, which needs a connection that lasts through 30 s without pushes.

**Fix.** `reclone` copies the missing manifests and their contents to the new store's outbox, parents first, and waits for their acknowledgement. In the old outbox, a
write that the hubs refuse would stay for good.

**Cost.** In that case it first waits 3 s and pulls again, as `tag` does: the hub may only be lagging, and a quicker push could replace a commit's `pushed_by`. The returned commits
count as pushed by this leaf's token. With a read-only token the error remains, and its hint says what to do.

**Tests.** In `reclone::restored_hubs`: `reclone_without_a_daemon_pushes_the_lost_commits_of_other_agents`, `reclone_during_pushes_pushes_the_lost_commits_of_other_agents` and
`read_only_leaf_keeps_its_store_until_the_hubs_have_its_manifests_again`.

**A fault of this fix,** which another tester (a model) found. It pushed any outbox of the new store, which also holds the contents that mounted trees have restored, so a read-only leaf could
not reclone. It now pushes only one that has a manifest. Those contents also blocked [the next `reclone`](../administration/second-reclone-needs-write-token.md).
