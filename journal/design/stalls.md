# One stalled party must delay no other

Each of these was found by running a cluster with one client, disk or pipe stopped.

## Frames

A client's frame reserved its announced length, so four headers of 144 MiB blocked every push of over 64 KiB.

| Option | Result |
|---|---|
| A timeout for each frame | Cuts off slow links, and four new headers block again |
| Charge bytes as they arrive | Deadlocks: partial frames fill the pool, and none can finish |
| **That, with one frame allowed outside the pool, and eviction of a frame that gains under 64 KiB in 2 s while the pool is empty** | A header costs nothing, and a slow link is cut only when others wait |

## Health

A hub whose fsync blocked answered `/healthz` with 200, while its HTTP writes took 20 s to fail. We first meant to add a state. But the state
machine cannot report that its own thread is blocked, and a state that refuses pushes would stop a cluster whose disks are all slow. So the
driver times both threads from outside. Wire pushes go on, since two peers can acknowledge them.

## The log

The subscriber wrote to stderr on the calling thread. `tracing-appender` now queues lines and drops them when full.

## Alerts

The histogram's last bound was `f64::MAX`, which we believed the encoder printed as `+Inf`. It does not, so the latency alert could never
fire, and a test that compared metric names passed. The test now runs the rules in `promtool`, on a real hub's series.

## Asking new clients

A new client was asked for one page of 256 deferred manifests, and for more only if it had something. An unpaced sweep would cost 3,000 clients times
the deferred set at each restart, and sharing the timed requests' budget would starve those. So sweeps take turns, with 2,000 references a second of their own.
