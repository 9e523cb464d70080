# Protocol 2

## The problem

Protocol 1 needed its version exactly, and an unknown tag closed the connection. Three releases had to interoperate, so each new
feature went into a special value. Pull had four meanings, one with a timestamp in its id. Two generations meant draining and revoked, an
empty Batch meant a lost one, and having sent a List made a client scoped. Two messages were also disk formats. Landing needed new messages.

## Options

| Option | Result |
|---|---|
| Speak both versions | Keeps every special value, and a leaf of 0.3.0 would go on treating the newest head as `main` |
| Skip unknown tags | A sender cannot tell that its request will never be answered |
| **Break once, and exchange capability bits** | A sender knows what it may send. Only the handshake, which precedes the exchange, tolerates extra fields |

Refused keeps its bytes, so the released binary displays our advice. We tried all three pairings with it: old leaf and new hub, new leaf
and old hub, and mixed hubs. An old hub's refusal names no remedy, so the new node recognizes that text and adds one. The old leaf's
unpushed commit, and a cluster with a replaced hub, worked after the upgrade.

## Confirming a batch by its hash

[rollback-detection.md](rollback-detection.md) left one case: a hub resumes from a memory snapshot and reuses a sequence number in
connections that are already dead. A peer then confirmed the old batch of that number.

| What the condition names | Result |
|---|---|
| A hash of the body, or the checksum that the index has | Wrong: the repair of a damaged batch replaces deltas with whole records |
| Every artifact's id | Exact, but 33 bytes and an index lookup for each artifact on each of 11 peers |
| BLAKE3 of the records' references | Our first version. Small pushes cost about 4% more CPU than in 0.3.0, and a profile put 2.8% of the state machine's thread here |
| **The sum of the ids' first 16 bytes** | 16 bytes. A hub keeps the last 8,192, and a job reads an older batch |

A mismatch also tells the writer, which restarts. What remains: the two hubs hold different batches under one number. The digests
reconcile their visible manifests, but not a blob that no manifest names.

## The token's name

A batch names one token, so pushes of different tokens are no longer coalesced into a batch. They still share an fsync. At the
peak of 83 pushes a second a poll rarely has two.

## A hub whose peers were all replaced

The lower name dialed, so a hub with an old configuration dialed only hubs that no longer existed, and the new ones waited for it.

| Option | Result |
|---|---|
| Admit any certificate of the cluster while recovering | A revoked hub could read and write through any hub with an empty disk |
| Put the signed record in Hello | A revoked hub has that record too |
| **Ask for the signed records, only after 5 s without any member** | A hub that reaches a member never listens to an unknown hub. One that was admitted this way is disconnected as soon as its revocation is known |
