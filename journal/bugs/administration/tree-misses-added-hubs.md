# A tree with its own token never used hubs that were added later

**Found by** an independent tester (a model), who replaced two of five hubs and then followed the runbook for a lost majority.
One of three trees on a leaf could neither push nor land for the remaining 50 s, while its leaf and the other two used the new hubs.

**Cause.** An identity loaded the list of hubs when it connected, and ignored later changes. It loaded them again only after it had been
without work and without a connection, or idle for two minutes. One with a waiting push therefore dialed the dead hubs without end.

**Fix.** An identity copies the leaf's list whenever that differs.

**Cost.** One comparison of the lists for each active identity and poll.

**Test.** `identities::a_connected_identity_fails_over_to_hubs_that_were_added_later` in weir-sync.
