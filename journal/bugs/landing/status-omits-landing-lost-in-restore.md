# `status` omitted a commit whose landing a restore had undone

**Found by** an independent tester (a model).

**How it showed.** An agent ran `commit --push` on `main`, and the hubs were then restored from an earlier backup. `weir push` sent the commit again and landed nothing.
`weir heads` listed it as a fork, but `status` in the tree that made it did not.

**Cause.** The tree's `UnlandedSet` forgets a commit once it has landed.

**Fix.** The tree appends each such landing, with its epoch, to a log (`weir-lib/src/operations/landing_log.rs`). In a later epoch, `status` lists the commits that the tip lacks, and `push` returns
them to the set. A commit below a lost landing is no head and cannot be closed, so closing the fork that contains that landing abandons it.

**Rejected.** Listing the checked-out commit if it is a fork: that also names other agents' forks, which `push` must not land, and misses a tree that has moved on.

**Cost.** About 150 bytes for each landing, which are not synced. If a commit's revert was lost too, `main` has the commit until the revert's author pushes or lands again.
Landings from before the upgrade are not in the log.

**Tests.** `crates/weir/tests/e2e/reclone/lost_landings.rs`.

**A fault of the first fix,** found by a tester (a model): a scoped leaf sees no closed fork, and landed the commit. A hub's landing status now applies the same rule.
A test that failed once under load showed a second: a push could end before the leaf had the new epoch. A push from a tree with a log now reads it, asks a hub about its last entry for up to 2 s, and pulls if that is unlanded.
