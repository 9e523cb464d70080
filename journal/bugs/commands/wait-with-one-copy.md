# `cluster wait` succeeded while a push had one copy

**Found by** an independent tester (a model).

A hub died and was removed while a large push was still crossing a slow link. `cluster wait` exited with 0, the operator replaced the next disk, and the push was lost.

**Cause.** The command looked only at the hubs' states and at the voters.

**Fix.** A hub's status counts the batches that no serving peer has reported, and `wait` lasts until it has seen each hub without one. Waiting for no backlog anywhere was rejected, since a
loaded cluster always has some.

**Cost.** `wait` takes as long as the second copy does.

**Test.** `wait_lasts_until_the_pushes_of_a_removed_hub_have_a_second_copy` in `crates/weir/tests/e2e/former_members.rs`.
