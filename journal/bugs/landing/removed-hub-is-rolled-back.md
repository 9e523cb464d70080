# A removed hub and a member that are both rolled back can lose a landing

**Found by** a model, in the design of [the two rounds](../../design/silent-voter.md). An audit (a model) found that no model, test or page had it. **It is open, and no rule can fix it.**

A removed hub runs again from an older disk. It gets no entries, and `weir cluster wait` looks only at members. A member's machine is then rolled back to the same configuration with its position file, and takes its bound from the removed hub.

| Check | Result |
|---|---|
| The model, three voters to two, and two to three to two, if a removed node's rollback counts as a fault until it has caught up | Holds: 63 thousand and 1.4 million states |
| The same, if it stops counting at the removal | Loses a commit, in 8 and 18 steps. So the two rounds are not the cause |
| Four voters to three, with the rounds, if it stops counting | Stopped after 31 million states without a result |
| The production code, four voters to two | A rolled-back member and two removed hubs elect a leader |

**Why no rule helps.** The rolled-back hubs have the files of a power loss at the earlier time. After a real one they must elect a leader, and with four voters they must do so beside a silent one. Asking a current voter to confirm
the members ends that, and fails too: no hub can show that it is current. A member that keeps its position file refuses a bound below it, and one whose file is deleted waits for every peer.

Two hubs lack data at once here, which P6's condition means to exclude. But it says "voter", and the removed hub is none, so the case is listed as a known issue.

**Tests.** `test_hubs_that_are_rolled_back_with_their_members_elect_no_leader` is expected to fail. The model's checks are `quick/removed-voter` and `full/removed-voter`.
