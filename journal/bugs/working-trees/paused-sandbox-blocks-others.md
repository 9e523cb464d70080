# A paused sandbox blocked the others without a timeout

**Found by** an independent tester (a model).

**How it showed.** A client of the daemon's FIFOs was paused while it connected. Other such clients hung, whatever their `--timeout`.

**Cause.** They waited for its lock without a limit.

**Fix.** That wait has the connection's timeout.

**Open.** They still fail until it resumes. A client cannot create files, so the lock is its only claim on a pair of FIFOs. Several locks would help, and were not tried.

**Cost.** The lock is polled.

**Test.** Two in `crates/weir/src/daemon/pipes.rs`, of which one is expected to fail.
With the fix reverted, `connection_beside_a_paused_client_times_out` fails after 60 s.
