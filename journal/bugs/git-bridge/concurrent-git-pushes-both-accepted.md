# Two concurrent git pushes to one branch both succeeded

**Found by** an independent tester (a model).

**Symptom.** Two unforced pushes of divergent commits to one unprotected branch both exited with 0. The branch had two heads, and git saw only one.

**Cause.** The server checked the branch and then stored the commits, and nothing ordered two such sequences. Hubs accept any fork.

**Fix.** A push holds the lock of each unprotected branch that it names. The leader keeps the locks in the ledger of check results, under keys that no
manifest has, so they outlive a change of leader. A release records the head that was written. The next owner waits until its own leaf shows that head
before it checks its update, which covers a server whose hub lags. A lease of 20 s frees the lock of a killed server. The owner renews it before a
write if it is over 5 s old, and reports success only if its release finds that nobody took the lock.

A server that stalls for over 15 s between a renewal and the arrival of its write can still add a head beside the next owner's. That push is answered
`not confirmed`, and the branch then has two heads, as after an agent's concurrent push.

**Rejected.** A mutex in the server does not cover two servers. Storing first and then comparing with all hubs shows the loser's commit for a while,
and for good after a crash. A compare-and-swap without a lease cannot tell a slow writer from a dead one. A ledger of its own would change backups and
rebuilds.

**Cost.** A push to an unprotected branch needs a majority of the voters, where it needed two hubs, and commits two ledger pages. The wire protocol
has a new request. After a server is killed during a push, that branch takes no push for up to 20 s. The added latency was not measured.

**Test.** `of_two_concurrent_pushes_through_two_servers_exactly_one_succeeds` in crates/weir/tests/e2e/git_server/branches.rs. It fails with the
previous release. `a_branch_lock_has_one_owner_across_leaders_and_passes_on_the_last_head` covers the leader.

In one load of 120 s for each version, four clients pushed to two branches through two servers, while about 30 faults killed or paused hubs and killed servers.
With the previous release, 141 of 415 acknowledged commits were missing from their branches. With the lock, none of 145 was, and each branch had one head.
