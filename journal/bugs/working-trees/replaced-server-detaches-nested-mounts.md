# Replacing a killed server detached the mounts below its tree

**Found by** a tester (a model). 0.6.0 has it too.

**How it showed.** A mounted tree lay in an ignored directory of another, whose server was killed. The inner path was then an empty, writable directory until a command mounted it again, and a write there blocked that. A user's own mount below the tree went too, with the files of a tmpfs. In a sandbox's view, the host's mask over a file was gone.

**Cause.** Detaching the dead mount detaches those below it, and the new one got only `.weir` and `.git`.

**Fix.** The new mount [gets a replacement for each](../../design/replacing-a-dead-mount.md#the-mounts-below-it) before it is attached: a copy, or else a dead mount. The new server then starts those of the nested trees.

A dead mount can have no mount points, so a nested tree's new server finds the trees below it by their `.weir/mount`. That also mounts one which was unmounted before.

**Left.** A copy is private, and gets no propagation, unless it is a sandbox's view. Other mounts below a nested tree are still detached.

**Cost.** One more reading of the mount table at a replacement, and one `fstatfs` a second in each server. Not timed.

**Tests.** `nested_tree_stays_mounted_when_the_server_of_the_outer_one_is_replaced` and `other_mounts_below_a_tree_are_kept_or_disconnected_when_its_server_is_replaced` in `crates/weir/tests/e2e/working_tree/mount_points.rs`.
The first was an expected failure that required the inner files as soon as the outer ones were back. It now allows `ENOTCONN` meanwhile, as for any killed server, polls the path throughout three kills, and checks the inner tree's edit.
