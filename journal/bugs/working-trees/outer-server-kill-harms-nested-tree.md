# Two ways in which a kill of the outer server harmed a nested tree

**Found by** a tester (a model). Neither lost an edit. The tests are in `crates/weir/tests/e2e/working_tree/submounts.rs`.

## A running sandbox lost `.weir` and `.git`

Its tree was below a mounted one, whose server was killed.

**Cause.** Detaching the dead outer mount propagated the unmount of the view's `.weir` and `.git` to the sandbox. The host got a private copy, which passed no later mount on.

**Fix.** The copy stays in the view's peer groups, and the original is [detached without propagation](../../design/replacing-a-dead-mount.md#a-sandboxs-view-below-it).

**A second cause.** With that fix alone, 10 of 10 runs of up to six kills lost the host's view and its masks. The daemon called `mkdir` on the view's directory while the outer mount was dead. FUSE revalidates an entry for that call, and the failure detaches the entry's mounts in every namespace. The daemon now looks the directory up first, and 0 of 10 runs lost it.

**Left.** A user's `mkdir -p` of a mount point in a dead mount has the same effect. A view whose path the kernel has not cached cannot be copied.

**Test.** `running_sandbox_below_a_mounted_tree_keeps_its_metadata_when_the_outer_server_is_replaced`. It failed without either part of the fix.

## A second kill within milliseconds left the nested tree unmounted

The path showed an empty directory, or gave `ENOTCONN`, until a weir command ran there.

**Cause of the empty directory.** The nested tree's starter detaches dead mounts in a private namespace until none is left. It took the mount point, a directory of the dead outer mount, for another. That could not be detached, so it fell back to detaching the real mount, by which the outer tree's next server finds the tree.
An earlier guess, a failed lookup that invalidates the entry, was not needed to explain it.

**Fix.** Only the root of a mount counts as a dead mount, and a disconnected outer tree fails the starter without the fallback.

**Cause of `ENOTCONN`,** by reading. A nested tree was recognized only by its `.weir` bind, which its dead replacement lacks. It is now also recognized by its state in the outer tree.

**Tests.** `server_that_starts_in_a_dead_outer_mount_leaves_the_mount_of_its_tree` is deterministic. `nested_tree_stays_mounted_through_two_kills_of_the_outer_server` tries the race 32 times; without the fix it met it within 7 attempts in 16 of 16 runs. With the fix, 24 runs passed.
