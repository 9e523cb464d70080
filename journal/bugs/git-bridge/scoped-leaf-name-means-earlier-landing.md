# On a scoped leaf, a branch that had landed twice meant its first landed commit

**Found by** an independent tester (a model), on the real programs.

**How it showed.** A leaf of depth 1 checked out a landed task. The task gained 28 commits with earlier times, and landed again. `weir checkout task` there still gave the first commit, while the hubs gave the last.

**Cause.** The hub listed the right closed head, but the leaf [chose again](landed-branch-resolves-to-older-commit.md) among all that it held. Without the history between two of them it went by time.

**Fix.** A Branch query names the leaf's closed heads too. The hub lists as retired those that have a child, and all others if it did not choose the newest. The leaf retires such a head only if the name would otherwise mean it.
The record is durable, so the answer stays right offline.

| Rejected | Why |
|---|---|
| Retiring every closed head that the hub does not list | A lagging hub lacks some, and a repeated `close` looks for its closing manifest among the heads |
| Asking the hub for the merge base | That answer is only in memory, so the name would go back after a restart without a hub |

**The first version** listed only the heads that were newer than the hub's choice. Another tester (a model) found that after three landings the leaf could stop at the second, which was the oldest.
`scope::branch_that_landed_three_times_does_not_mean_its_second_commit` covers that.

**Cost.** That leaf no longer lists the superseded closed head. The messages are unchanged. Speed was not measured.

**Test.** `scope::branch_that_landed_twice_means_its_last_commit_on_a_leaf_that_lacks_those_between`.
