# After a power loss, `push` did not land an interrupted `commit --push`

**Found by** an independent tester (a model).

**How it showed.** The power failed while the command waited for the hubs. The tree had the commit, but `unlanded` was empty.

**Cause.** With `--push`, the commit's entry in that set was synced only if the landing failed.

**Fix.** It is synced before the wait.

**Cost.** One fsync of a directory for each pushed commit that is to land. The push runs meanwhile. Not measured.

**A second fix** closed the gap between the commit's fsync and that one. [The marker](../landing/killed-commit-never-lands.md) is synced before a manifest is stored, if that is a merge or its branch is known to be protected.
That puts one more fsync of a directory in front of such a commit and its push. Not measured. Other commits on task branches are as before.

**Test.** The same as for [a new mounted tree](power-loss-breaks-new-mounted-tree.md).
With the daemon held at the entry's fsync and the file system shut down, `push` omitted the commit before the second fix, and landed it afterwards (one run each).
