# A paused sandbox blocked the others without a timeout

**Found by** an independent tester (a model).

**How it showed.** A client of the daemon's FIFOs was paused while it connected. Other such clients hung, whatever their `--timeout`.

**Cause.** They waited for its lock without a limit.

**Fix.** That wait has the connection's timeout. And there are several locks, each with its own pair of FIFOs: the daemon adds one whenever all are held, up to 256.
The first keeps its names, so clients and daemons of 0.5.0 work with the new ones. Replacing a stalled lock was rejected on paper: its holder could resume and open the next client's pair.

**Cost.** The daemon probes each lock once a second.

**Test.** `connection_beside_a_paused_client_succeeds` in `crates/weir/src/daemon/pipes.rs`.
