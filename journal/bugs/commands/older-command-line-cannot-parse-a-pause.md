# A pause broke a sandbox's command line of 0.5.0

**Found by** the history checker, in a rolling upgrade under faults.

**How it showed.** While `main` was paused, `weir land` of 0.5.0 failed for good with `io` and "malformed message on the daemon's socket", if its daemon was of 0.6.0.

**Cause.** Hubs turn `branch_paused` into `checks_pending` for a leaf of 0.5.0, but a new daemon passed that code on to an old command line.

**Fix.** The daemon makes the same change for a client of 0.5.0. It is the only code that 0.6.0 adds.

**Test.** `previous_command_line_reports_a_pause_as_pending_checks_through_the_current_daemon` in `crates/weir/tests/e2e/upgrades/daemons.rs`.
