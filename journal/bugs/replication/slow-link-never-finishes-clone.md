# A clone over a slow, healthy link never finished

**Found by** an independent tester (a model). At 1 Mbit/s a scoped clone of 2,000 files made 484 connections in 60 s and timed out. With only one hub reachable it took 2 s.

**Cause.** A leaf hears nothing until a whole TLS record has arrived, and on such a link that exceeds its limits on a hub's silence, 200 and 350 ms. Each move
restarted the transfer, and only a slow push or pull raised a timeout.

**Fix.** Each move for silence after the first doubles both limits. They return to the shortest once the hub has missed no two heartbeats in a row for 10 s, so they stay
raised for as long as the transfer needs them. The tester's clone then took 3, 5 and 16 s at 125, 60 and 20 kB/s (one run each).

**Rejected** on paper: smaller TLS records, which cost every fast link and only move the threshold.

**Cost.** A leaf that meets a third silent hub within 10 s of the second waits twice as long for it. A link on which one record takes over 5 s still loses its connections.

**Test.** `reclone::clones_finish_although_one_tls_record_takes_longer_than_the_failover_timeout`.
