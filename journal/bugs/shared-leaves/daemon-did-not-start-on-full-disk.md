# A daemon did not start on a full disk

**Found by** a tester (a model).

**How it showed.** An upgrade on a full disk stopped the old daemon, and the new one failed. Sandboxes had no daemon until the host freed space and started one.

**Cause.** A failed write of `daemon.pid` was fatal, though only operators read that file.

**Fix.** The daemon logs the error and goes on, as a hub does.

**Test.** `daemon_starts_on_a_full_disk` in `crates/weir/tests/e2e/disk_space.rs`.
