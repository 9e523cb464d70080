# A backup belongs to one epoch

## The problem

A record of a later epoch replaces any earlier one, also in a backup. So an update from hubs that have lost landings destroys the only copy of the lost tips and policies.
0.5.0 tried to infer whether the operator had meant the loss: it compared lineages, asked the hubs whether each tip and ledger descended from the backup's, and
told an explicit rebuild from the implicit one of `remove-hub --force`. A policy has no ancestry, so a lost policy passed every one of those checks.

## The rule

`backup create` refuses hubs of a later epoch until `--accept-epoch N` names it. Within an epoch the hubs must hold the backup's batches, except for clients' pushes, as before.

| Option | Verdict |
|---|---|
| A flag with the epoch's number | **Chosen.** A flag that stays in a cron job accepts no further epoch |
| A flag without a number | It would accept every later loss too |
| Accept without a flag if every tip descends | It is the inference that failed, and cannot see policies |
| Start a new store for each epoch | No state beside the store, but 13 hours and twice the disk for 2 TB |

## Details

- The first plan had no vector in the backup at all. That fails: after an accepted loss the backup holds batches that no hub will ever have, and each later update would be refused. So
  `epoch-N.json` has the backup's vector at the acceptance, and only later batches are required. Unlike `waived-vector`, only the flag writes it. A backup of 0.5.0 moves that file's content there.
- The same file lists the epoch's tips, policies and tags. It is written before and after each pull.
- The hubs can be rebuilt during a pull, which may take hours. The first version noticed that only afterwards: the update failed, but the new epoch's records had replaced the old ones in the store, so a restore
  gave the tips that the error had offered to undo. An independent tester (a model) found that. The backup's leaf drops each message with a later epoch, and fails its pull.

## Cost

One flag after each rebuild or restore, also if nothing was lost. Two small files are synced in each update.
