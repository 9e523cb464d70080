# Every member stores a removal before the hub is revoked

## The problem

A removal has two records. After `Draining`, a member does not count the hub as a copy of a push, and still takes its data. After `Revoked`, it refuses the hub's connections.
`remove-hub --force` signed both as soon as two hubs had acknowledged. If the removed hub still ran, and was cut off with one member, those two went on acknowledging pushes. The
removed hub's copy could never be fetched, so each such push had one copy.

## The rule

The command signs `Revoked` only after every remaining member has stored `Draining`, also with `--force`. Until then the hub is draining, and both copies count.

| Option | Verdict |
|---|---|
| Wait for every remaining member | **Chosen.** No change on the path of a push |
| A lease for the right to acknowledge | Two connected hubs would stop when it expires |
| Membership in the tip log | A removal would need a majority, and a stale pair would acknowledge just the same |
| Accept the removed hub's own report instead, as 0.5.0 did without `--force` | It is a second case, and does not hold if that hub is rolled back |
| Wait until each member has *applied* the record, as 0.5.0 did without `--force` | A member applies a peer's record in memory first, and forgets it in a restart. The model's `every-member-applies` has the trace |

The expected failure of 0.5.0 asserted that the pair acknowledges nothing, which "any two hubs" rules out. Its replacement asserts that the push survives the loss of either disk.

## What got in the way

- **An acknowledgement cannot be the evidence.** An emptied member confirms nothing until it has caught up with the dead hub or has seen its revocation, so the command would wait for itself.
  Each hub's status lists `stored_removals` instead. A hub of 0.5.0 has no such field, and counts once it has applied the record and reports no fault of its disk.
- **Two dead hubs block each other.** The first removal ends with status 4, and the second succeeds, since a draining hub is no member. The first would then stay draining, and an empty
  replacement waits for every draining hub. So the directory records which hubs the operator has given up, and the last forced removal revokes them all.
- **A leaked key cannot wait.** `--revoke-now` keeps the old order, under a name that says so.

## Revoked tokens after a restore

A restore or rebuild could lose a token's revocation, and the runbook asked the operator to repeat it after the hubs served. The cluster's directory outlives the hubs, so `token revoke` records the
hash there. `bootstrap`, `rebuild` and a forced removal sign those again. The first two put them in the push that starts the group, before which restored hubs answer nothing.

## Cost

A removal beside a dead member ends with status 4 until that one is started or removed. A removal beside a recovering member takes 250 ms more.
