# The simulator destroyed both copies of a ledger page

**Found by** a sweep: `replay 800172065 --profile data-loss` at 278e9cbd violated I11. A hub showed no record of the check results, after it had shown one.

**Cause.** The cluster had two hubs. At 2.81 s a bit flipped in hub-1's copy of a ledger page, and at 3.28 s hub-0 got an empty disk.
[promises.md](../../../docs/reference/promises.md) excludes the loss of both copies, and hub-1 logged it and replicated everything else.
The fault injector allows a second loss only after the first is repaired, but it tested only the model's artifacts. Leaders make ledger pages, so the model lacks them,
and hub-1 counted as repaired. The hubs' outlines of manifests are not involved.

**Fix.** The injector also tests each ledger page that a batch has delivered, before it damages a node and before it counts a hub as repaired.
The product and the checkers are unchanged.

**Test.** `faults_leave_one_copy_of_each_ledger_page` replays the seed. A change to the schedule may stop the seed from reaching this case.
