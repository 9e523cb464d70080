# After a server's kill, a read-only `.git/hooks` was writable

**Found by** a tester (a model).

**How it showed.** The host had mounted something in a tree's `.git`. The next server's mount lacked it, without a notice, so a sandbox could write hooks. A bind of the tree's own files also lost `noexec`.

**Cause.** [The listing of submounts](../../design/replacing-a-dead-mount.md#the-mounts-below-it) skipped `.git` with all below it, and kept only a bind's read-only flag.

**Fix.** Mounts in `.git` are treated like the others, and attached after `.git`. A bind keeps `ro`, `nodev`, `noexec`, `nosuid` and `nosymfollow`.

**A race beside it.** An early form of the second test unmounted the daemon's view by accident while the daemon assembled the sandbox's. The sandbox then got the covered directory, or a view without these mounts. The daemon now checks the assembled view before it attaches that. This check has no test of its own.

**Tests.** `mounts_in_git_and_the_flags_of_a_bind_are_kept_when_the_server_is_replaced` and `mounts_in_the_git_directory_of_a_sandbox_are_kept_when_its_server_is_replaced` in `crates/weir/tests/e2e/working_tree/submounts.rs`.
