# Only a signed command starts a group

## The problem

Up to 0.5.0, hubs without a tip log decided by themselves whether to form a group. A new cluster, first hubs that have lost their disks, and hubs
that were restored can have the same files and messages, so each rule was a guess:

| Guess | Its exception |
|---|---|
| Wait 5 s for hubs that the configuration lacks | An added hub that is down |
| Form a cluster only within a day of `creation_time` | The first day |
| A restored hub may form a group | A backup that is older than an added hub |
| `remove-hub --force` rebuilds if another hub may have lost data | The backup could not tell that rebuild from one that the operator meant |
| The epoch is the forming hub's clock | A clock that is behind the last restore's |

A second mechanism, the lineage, then detected the wrong guesses at the first contact and stopped one side. [second-cluster.md](../bugs/administration/second-cluster.md)
has its history. Three known issues remained, of which two lost data.

## The rule

A group forms only while the signed least epoch is above every epoch in a member's store or position file. `cluster bootstrap`, `cluster up` and
`cluster rebuild` sign it, as does a forced removal in one case (below), with the record that 0.4.0 already had, so no message or record is new. Each later group is then an operator's decision, and there is
nothing for a lineage to detect.

| Option | Verdict |
|---|---|
| A command at each first start and after each restore | **Chosen.** 0.5.0 rejected it because it breaks documented deployments, and paid with the guesses above |
| Keep the lineage as a second check | Every group follows a command, for which it always answered "continues" |
| Let restored hubs take pushes before the command | They would admit tokens that an unknown member has revoked. They wait, which also replaces the 5 s |
| The epoch from the directory's counter alone | A directory of 0.5.0 has none, and its epochs are times. The command's clock stays as a lower bound |
| A step of 1,000,000 for the counter | The counter would run 17 minutes ahead of the clock for each command, and an old copy of the directory would then go back although the clock is right. 10,000 allows ten attempts to form a group |
| `cluster up` starts any hubs without a log | It is also the command for a restart, and would replace a lost repository with an empty one. It refuses if the position files show a lost group and no store has a record |

## What the first version missed

- **The command outlives its use.** It is in every backup and position file, so restored or emptied hubs found it and started again. 0.5.0 counted a command as used only
  after the first landing, and ignored a position file whose epoch was later than the store's. Now any record of the epoch counts, from either place, and the position file gets
  the first one without its usual delay of a second.
- **A repeat can race with the first attempt.** If the group formed between the status and a second, higher signature, that would replace it. So `bootstrap` signs an
  unused value again.
- **The first start took 100 ms longer** in virtual time, since a hub now needs each peer's report and probed on a timer. It probes when the peer connects.
- **Two voters, of which one loses its disk before the other has flushed a commit index,** re-formed by themselves if only the founding record was stored. They now wait for a command,
  as two voters do after any later loss. The simulator found that at seed 97 of its data-loss profile.

## What an independent tester (a model) found

**A forced removal must sometimes rebuild.** The first version never did, and printed a notice instead. Of three hubs, two held eight landings. One died, and the other was rolled back to
before them. After `remove-hub --force` the two that remained continued in the old epoch, and gave new landings the positions of lost ones. A leaf that had seen the lost tip kept it, with
`tips_confirmed: true` and even after its own next landing, while another leaf confirmed the hubs' tip. An intact position file did not help, since it gets a commit up to a second late.

| Option | Verdict |
|---|---|
| The removal signs a least epoch, in the push that revokes the voter | **Chosen.** It is atomic, and works on members of 0.5.0. The reason to drop it was that a backup took that rebuild for the operator's, and a backup accepts no epoch by itself |
| A hub that has lost data discards its log when a voter is revoked | Landings would wait for `cluster rebuild`. It needs a new durable step in the hub, and does not cover members of 0.5.0 |
| Rebuild at every forced removal without a leader | A restart beside a silent voter is common and loses nothing, and would cost an `--accept-epoch` |

It is narrower than 0.5.0's: an emptied hub has a new Raft id, so the voters stop by themselves and wait for `cluster rebuild`. It is decided just before the revocation, when every member has answered,
and also for `--revoke-now`. That waits for no member, so a silent voter counts as rolled back. Beside one, the revocation comes up to 7 s later.

**A backup can hold an unused command.** If a hub stops just after `cluster rebuild`, no group forms until it returns, and `backup create` succeeds meanwhile. Hubs that were restored from that backup
formed a group by themselves, with the least epoch of the lost one. `bootstrap` then changed nothing, so a token that was revoked after the backup stayed valid, and the new epoch was below the lost one half of the time.
A hub now records such a command in its store's metadata at its first start, and reports it as used. A lost frame can erase the metadata that shows an earlier start, so a store with one does not count as restored; the simulator found that at seed 108. Refusing the backup was rejected: an interrupted rebuild is when one is needed.

A command can still be used twice if every hub is rolled back to between the command and its group's first record. After snapshots of several hubs, the runbook has `cluster rebuild --force`.

## Compatibility

A running cluster keeps its group, also with a least epoch of 0. `creation_time`, the marker of a restored hub, record 10 and the `Lineage` message are read and ignored, or mean
what they did. The status keeps its `lineage` field with one entry, which `backup create` of 0.5.0 needs.

## Cost

One command after the first start, after a restore, and after an upgrade from before 0.4.0. Nothing on the path of a push or a landing.
