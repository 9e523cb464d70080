# At a limit on threads, a checkout unmounted its tree

**Found by** a tester (a model).

**How it showed.** Within about three threads of `pids.max`, the server exited during a checkout, and open files gave `ENOTCONN`.

**Cause.** It needed a new thread to invalidate the kernel's caches, after it had applied the update. Only a new mount is certain to show nothing stale, so it stopped.

**Fix.** The server starts that thread before it mounts.

**Test.** `external_tools_show_that_a_checkout_succeeds_while_the_server_can_start_no_thread` in `crates/weir/tests/e2e/working_tree/mount_faults.rs`.
