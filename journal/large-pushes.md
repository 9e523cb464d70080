# A 1 GB push on real links

## The problem, and how we knew

In virtual time, where each connection has its own bandwidth, the bulk lane and its ring looked finished. On real machines (12 hubs, 100
leaves, 5,000 small pushes a minute) a 1 GB push took 39 s: 26 MB/s on links of about 100. A hub's counters showed why. It had received 1.2 GB
and sent 13.8. The copy that the acknowledgement waited for shared the hub's link with eight leaves' copies, and TCP divided it evenly. The
pushing leaf also took its hub for slow after 2 s, and moved to another.

## Options

| Option | Verdict |
|---|---|
| A fixed rate limit on the bulk feed | Rejected: clones use that feed, and no one rate suits every link |
| Hold the bulk feed until the burst ends | Rejected: a continuous import would starve it |
| **While a burst of over 16 MiB is arriving, feed one batch every 100 ms** | Chosen. A hub with one or two leaves is exempt, so that a small cluster still pipelines |

The same push then took 16.9 s, 59 MB/s, with no failover. That is one run before and one after, on different machines; reading the file took
6.7 s in the first and 4.9 s in the second, and overlaps the transfer.

## What it did not fix

The throttle ends when data stops arriving at a hub, not when the next hub has it. If one hub of the ring lags, its predecessor returns to
feeding its leaves and the ring gets a tenth of the link. Twenty seconds after the acknowledgement, 73 of 100 machines still agreed with their
hub on a visible set that differed from the other 25's, which we take to be the one without the large manifest. Two leaves of one hub had not
caught up after the benchmark's 60 s wait, and it reported that as a failure to converge. 9 GB for each hub needs 75 to 110 s on those links,
so it is within the stated limit of P5. We did not keep the machines long enough to see those two finish; in the earlier run every node had
the file when we looked, three minutes after the acknowledgement.

The next step is to keep throttling while the ring's successor is behind, and to pace the bulk feed by the small lane's round-trip time, which
is also what T3 needs.

## A failed attempt at the measurement

One run filled the pushing machine's disk by our own mistake. The commit was refused with "the disk is full", that machine's agents failed
their pushes, and its leaf stopped following. Its daemon resumed by itself when space returned. The run also showed a flaw of the load generator:
it expected a failed commit's new files to be gone after `checkout --force`, which rightly keeps untracked files.
