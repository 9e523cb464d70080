# Each kill of a sandbox's server left four more mounts

**Found by** a model, in a history check that had dozens of stacked mounts and ran for over 25 minutes at a load of about 200. Nothing shows that the mounts caused that delay.

**Cause.** The new view goes on top of the dead one, because only a mount on the one that a sandbox has bound propagates to it. None was detached before the tree's removal.

**Fix.** With eight views, the daemon detaches the topmost dead one first, unless some process's mount table has a bind mount of it.

| Other option | Obstacle |
|---|---|
| Always detach the dead view | A sandbox that has bound it never gets another mount |
| Search `/proc` from the first kill | A daemon in a container does not see the sandboxes beside it. They now lose a replacement only if they start after the seventh kill |

**Cost.** From the eighth kill, one reading of each mount namespace's table. Not timed.

**Test.** `killed_servers_leave_a_bounded_stack_of_mounts_and_each_sandbox_gets_the_new_one_with_its_masks` in `crates/weir/tests/e2e/identities/isolation.rs`.
