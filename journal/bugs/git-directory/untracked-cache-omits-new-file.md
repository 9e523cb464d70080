# git omitted a new file when it ran without the hook

**Found by** an independent tester (a model), on both releases of git.

**How it showed.** A file was created in the second of a `git status`. After a later `git add`, no `git status` listed it, if all three ran without the hook's reply.

**Cause.** weir had turned git's untracked cache on. Without a monitor, git checks that by each directory's size and its times in whole seconds.

**Fix and cost.** A mounted tree changes a directory's size with its entries, and a plain tree [gets no untracked cache](../../design/fsmonitor.md#wrong-guesses).

**Open.** A directory of another file system that is mounted into a mounted tree has its own stat data. weir drops the cache with its next index if the daemon sees that mount, but never for one that only a sandbox has.
Dropping the cache everywhere would close this, and make each `git status` in a mounted tree list every directory through FUSE.

**Tests.** `new_file_in_the_second_of_a_status_is_listed_without_the_hook`, and the expected failure `new_file_under_a_mount_in_a_mounted_tree_is_listed_without_the_hook`.
