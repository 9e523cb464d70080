# A hub that had lost a check's result answered that there was none

**Found by** a tester (a model), from [a seed of the simulator](../testing/simulator-destroys-both-copies-of-ledger-page.md).

**How it showed.** hub-1's copy of a ledger page was damaged, and hub-2 lost its disk. hub-2 had shown a failed check, and its `heads --long` then gave `"checks": []` with status 0.

**Cause.** A recovery does not wait for a record whose page no peer can send, and a ledger without a shown record reads as an empty one.

**Fix.** While a peer's record of a ledger, from the hub's recovery, is not shown, every query of that ledger fails with the retryable `damaged`. That covers tags too. The mark is in memory, since each start recovers again. It ends when the page arrives, or a later record replaces it.

**A new clone** of such a hub had no record either, and listed no check. Announcing the record as shown was rejected on paper: only one hub has stored it, and every pull would wait for the page.
The hub now names it in a message of its own. The leaf stores that, and its lists of checks or tags fail with `damaged` until it shows a record as new, or a later group has no such ledger.
Names still resolve against the tags that the leaf has, as on a leaf that lags, since otherwise no command could name a branch.

**Tests.** `hub_that_has_lost_a_check_result_fails_the_query` and `clone_of_a_hub_that_has_lost_a_check_result_fails_the_query`.
