# A peer's lineage let hubs that had lost a landing replace the backup's tip

**Found by** an independent tester (a model), on the real programs.

**How it showed.** `remove-hub --force` had lost a landing, and `backup create` still replaced the backup's tip with the older one in two cases: a surviving hub was catching up at the loss,
or the backup had since been restored on one hub while the others kept their data.

**Cause.** The backup trusted the hub's greatest index in the backup's epoch. Hubs take that from their peers at the handshake, whether or not their group has those records.

**Options.**
- Requiring the backup's batches covers only the first case, since the restored hub has them.
- Refusing the restored hub as a second history would also stop the group whenever a member that was down returns with a landing that the removal gave up.
- Checking the result: the group's tips and ledgers must descend from the backup's, however the group came about.

**Fix.** The third. Before its first pull from a later group, the backup asks each hub for the merge base of each tip that differs, and whether each ledger head is on the hub's chain.
An unprotected branch counts with its last tip. `cluster rebuild` waives the check.

**Cost.** One request for each such branch, ledger and hub, once for each new group. It was not measured. If a new group forms and a branch is protected again at a commit that does not descend from its
former tip, both between two updates, the update is refused although nothing was lost. The error names the remedies.

**Open.** A policy has no ancestry. One that differs from the backup's may be older, or may have been set since, as the runbook asks after a restore, so refusing every difference would break ordinary use.
To tell them apart, a group would have to keep the position that each record had before it formed, which changes the tip log's format.
`restore_of_one_hub_after_a_forced_removal_keeps_the_policy_of_the_backup` is expected to fail.

**Tests:** `restore_of_one_hub_after_a_forced_removal_keeps_the_backup` and `restore_of_one_hub_after_a_forced_removal_keeps_the_tags_of_the_backup` failed before.
They first restored one of two voters, and failed in 1 of 20 runs, since such a group can need a rebuild. They now add a third.
The hub that was catching up has no test of its own. The tester's scripts for both cases failed before, and pass.
