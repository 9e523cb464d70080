# After a restore, `push` accepted a commit that one hub held

**Found by** an independent tester (a model), on the real programs.

**How it showed.** Another leaf was sending a lost commit back over slow links between the hubs. Its author's `push` succeeded as soon as their hub had it, and the loss of that hub's disk lost it.

**Cause.** The audit of the outbox asks only the leaf's own hub, and took its answer for an acknowledgement.

**Options.** The hub could hold its answer until all that it has is on two hubs, as it does with listings. But then the first push of every connection would wait for the large pushes of others.
It could report such a commit as absent, but then a leaf could send its whole outbox again.

**Fix.** The leaf records the epoch of its last audit. In a new one, it pushes the newest of the examined manifests again, without their files, and waits for their acknowledgement.

**Cost.** After each restore or rebuild, a leaf stores and pushes one manifest for each of its examined lines of commits. It was not measured.

**Not covered.** An audit that ends before the restored hubs have formed their group. A `push` with nothing new still prints the hubs of its last acknowledgement, which may have been removed since.

**Test:** `a_lost_write_that_another_client_has_sent_to_only_one_hub_is_not_acknowledged` in weir-sync failed before.
