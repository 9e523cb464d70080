# Overloaded hubs finished few tasks, and kept a backlog after the load

**Found by** a model, in [the runs of hubs under load](../../design/hub-admission.md#five-hubs-on-one-core).

**How it showed.** At four times the capacity, landings fell to a third, and to nearly none after the leader's death. Latency took 20 to 40 s to recover.

**Cause.** The window of pushes was at least 1 MiB on each hub, which was seconds of work, so landings timed out waiting for their sources. The pushes beyond it were verified and then queued without a bound, so each of a task's pushes waited longer than the one before.

**Fix.** The window shrinks while voters are late and short of CPU. If pushes then wait for 500 ms, each connection may have two, and further ones are refused before their verification. See [the design](../../design/push-admission.md).

**Cost.** On overloaded hubs, a leaf with over two pushes in flight has the others refused, and sends them again after up to 5 s.

**Tests:** crates/weir-sync/tests/protocol/landing/admission/pushes.rs. Three of them failed with the window's rule switched off.
