# At its limit of descriptors, the daemon unmounted healthy sandboxes

**Found by** a tester (a model).

**How it showed.** Under load with a limit of 112 descriptors, idle sandboxes' open files gave `ENOTCONN` within half a minute.

**Cause.** `EMFILE` made a served tree look unattached, and the daemon stopped its server to mount it again. A removal took the same error for an absent server.

**Fix.** Those checks return every error but absence. The race is too rare for a test, which uses a loop of symlinks for the error.

**Test.** `an_error_is_not_taken_for_an_absent_mount_or_server` in `crates/weir/tests/e2e/identities/isolation.rs`.
