# Every node doing its maintenance at once

## The problem, and how we knew

On 100 machines we expected the slowest handoffs to come from a few slow machines. They did not: no machine had more than 8 of the
100 slowest. They came from a few seconds. In one run, 25 of the 80 slowest local fsyncs fell in seconds 40 and 41, and 43 of the 99
slowest handoffs in seconds 40 to 45. In a longer run, 77 of the 123 slowest fell in seconds 65 to 70.

Replication makes nodes identical. All 3,000 leaves receive the same log, so they reach the same checkpoint, index merge and
pre-written segment on the same batch. Thirty leaves that each pre-write 4 MB put 120 MB on a disk that takes 100 MB/s. The hubs do
the same, which defeats "the first peer to confirm counts". And agents start together, so their 60 s timers (the scrub, and the
working tree's safety scan of 60,000 files) fire together. The second burst fits those timers. We inferred both causes from the
timing and a profile, and did not isolate them.

## Options

| Option | Result |
|---|---|
| Coordinate through a lock for each machine | Not built: it does nothing for hubs, and a paused holder would stop others' checkpoints |
| Stop pre-writing on leaves | Not tried. It would remove one of three causes and slow every commit's fsync |
| **Draw each node's thresholds at random, from half to all of the nominal value, and its scrub interval from 30 to 90 s** | Chosen. The store stays deterministic, because the runtime draws them |
| **Spread the safety scan: 128 files a second** | Chosen |

## Result

With both, the 80 slowest fsyncs of a run had at most 8 in one second, against 11 and 18 before, and the burst after 60 s was gone.
The fsync's own p99 barely moved: 30 and 34 ms before; 23, 26 and 32 ms after, against a median of 1.4 ms. Other changes landed
between those runs, so we cannot credit even that. With one leaf a machine it is 8 ms, so the rest comes from sharing the disk
([fan-out.md](fan-out.md)).
