# Two ways in which a kill of the outer server still harms a nested tree

**Found by** a tester (a model). **Both are open.** Neither loses an edit.

## A running sandbox loses `.weir` and `.git`

Its tree is below a mounted one, whose server is killed. Detaching the dead outer mount propagates the unmount of the view's `.weir` and `.git` to the sandbox, and the host gets a private copy. A new sandbox can bind that copy.

Not built: keeping the copy in the old view's peer group, and making the original private before the detach. Another namespace that has the whole outer tree would then keep its dead mount, since the kernel propagates no unmount to a mount that still has submounts.

## A second kill within milliseconds leaves the nested tree unmounted

The path shows an empty directory until a weir command runs there.

The tester also saw it stay at `ENOTCONN`. A nested tree was recognized only by its `.weir` bind, which its stand-in mount lacks. It is now also recognized by its state in the outer tree. That change has no test of its own, and the script still fails with the empty directory.
The mount table then has no stand-in, and the nested tree's starter has logged `ENOTCONN`. A guess, not confirmed: its failed lookup in the dead outer mount invalidates the directory entry, which detaches the mounts on it in every namespace.

**Tests,** expected to fail, in `crates/weir/tests/e2e/known_issues/mounts.rs`: `running_sandbox_below_a_mounted_tree_keeps_its_metadata_when_the_outer_server_is_replaced` and
`nested_tree_stays_mounted_through_two_kills_of_the_outer_server`. The second repeats until it meets the race.
