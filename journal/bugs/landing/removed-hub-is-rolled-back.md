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

## A second reading

Another model looked for a fix, and confirmed that there is none. Let T be the time of the older disks.

1. At T the power fails. A, C and D start again, and B does not. They must elect a leader, and land.
2. At T, D is cut off. C and D are removed, and A and B land. A and C are rolled back to T, B is cut off, and A, C and D start.

A, C and D have the same files and get the same messages in both runs, so they land in the second too. Only a clock differs, and a power loss can last for any time.
Dropping the two rounds is no fix: if C was the only other voter at T and has been replaced by B, the same holds for A and C, and in the first run every voter has returned.

| Idea | Why it fails |
|---|---|
| A removal erases the hub's log or key | The older disk has both |
| Members refuse the revoked certificate | They do. A's rollback takes the revocation with it, and A learns it again from any current member that it reaches |
| Leaves refuse a lower tip | A new leaf, or a client of HTTP, has seen none |
| Certificates or memberships that expire | A long power loss then needs an operator, and a shorter rollback still loses |

The loss therefore needs two rolled-back machines at once, and a partition from every current member. P6 allows one hub at a time to lose data.

**Tests.** `test_hubs_that_are_rolled_back_with_their_members_elect_no_leader` is expected to fail. The model's checks are `quick/removed-voter` and `full/removed-voter`.
