# A flood of pushes starved landings

**Found by** a tester (a model), as a lead: five hubs on two cores acknowledged 3,339 pushes a second, and landed 1 task of 224.

**Cause.** Any two hubs acknowledge a push, so the fastest two set the rate. A landing needs its source on the leader, and its result on a majority of the voters, each behind all earlier batches of its stream.
Backpressure began only at 5 s of lag, which is also a landing's timeout for its source.

**Fix.** [A window on each hub's small stream](../../design/hub-admission.md#landings-beside-pushes), while there are landings.

**An attempt that failed.** The first window measured a voter's round trip to the end of a whole burst. It so took its own queue for latency, and kept almost three times the intended backlog.

**Cost.** While tasks land, pushes get the rate of the leader or of the median voter, whichever is slower. Less than 1 MiB in flight is never delayed.

**Tests:** `pushes_that_outrun_a_busy_leader_neither_starve_landings_nor_move_the_leadership`, and those of `voter_window.rs`.
