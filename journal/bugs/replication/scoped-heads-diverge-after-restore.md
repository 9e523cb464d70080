# After a restore, a scoped leaf listed other heads than the hubs

**Found by** an independent tester (a model). A task that had landed after the backup was open again on the hubs, but a scoped leaf denied that its branch
existed. The reverse happened too: the leaf kept heads that the hubs had lost, and a lost child hid its parent.

**Cause.** Retirement was permanent, so that a lagging hub cannot move a leaf backwards, and nothing retired a head that the hub did not know.

**Fix.** A restore starts a new epoch. The leaf notes where in its timeline it learned of that, and lists the heads again. For the manifests before that point,
the hub's listing decides: a new log entry reopens a listed one, and an unlisted one is retired. Branches outside the scope are corrected when they
are looked up. The leaf's own heads stay, and it audits its outbox at once so that the hubs get them back.

**Rejected** on paper: always following the hub, which lets every failover to a lagging hub reopen heads; and pushing other agents' lost heads, whose
history a shallow leaf lacks.

**Cost.** A new log entry (tag 9), which earlier releases cannot read. A lagging hub can briefly reopen a head from before the last epoch.

**Test.** `reclone::restored_hubs::scoped_leaves_list_the_open_heads_of_the_restored_hubs`.
