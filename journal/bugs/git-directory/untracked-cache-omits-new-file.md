# git omitted a new file when it ran without the hook

**Found by** an independent tester (a model), on both releases of git.

**How it showed.** A file was created in the second of a `git status`. After a later `git add`, no `git status` listed it, if all three ran without the hook's reply.

**Cause.** weir had turned git's untracked cache on. Without a monitor, git checks that by each directory's size and its times in whole seconds.

**Fix and cost.** weir turns that cache on [only where it is exact](../../design/untracked-cache.md), so `git status` lists every directory of a plain tree.

**Tests.** `new_file_in_the_second_of_a_status_is_listed_without_the_hook` and `new_file_under_a_mount_in_a_mounted_tree_is_listed_without_the_hook`.
