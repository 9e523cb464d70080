# A hub that had lost a check's result answered that there was none

**Found by** a tester (a model), from [a seed of the simulator](../testing/simulator-destroys-both-copies-of-ledger-page.md).

**How it showed.** hub-1's copy of a ledger page was damaged, and hub-2 lost its disk. hub-2 had shown a failed check, and its `heads --long` then gave `"checks": []` with status 0.

**Cause.** A recovery does not wait for a record whose page no peer can send, and a ledger without a shown record reads as an empty one.

**Fix.** While a peer's record of a ledger, from the hub's recovery, is not shown, every query of that ledger fails with the retryable `damaged`. That covers tags too. The mark is in memory, since each start recovers again. It ends when the page arrives, or a later record replaces it.

**What stays.** Such a hub announces no record, so a new full clone of it has none either, and its own `heads --long` lists no check. Announcing it would show a record that only one hub has stored, and every pull would wait for the page. `check list` asks the leader, and fails.

**Test.** `hub_that_has_lost_a_check_result_fails_the_query`. The clone's test beside it is an expected failure.
