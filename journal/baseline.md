# The baseline commit, and what tuning gained over it

## The baseline

The tag `baseline` is commit `5b6e53f83bb3831acef91541b2240442c82df44c`, "Test the HTTP API end to end, and document it". It
is the early version in which the handoff ran end to end, before it was tuned. (A manifest's baseline is another subject:
[baselines.md](baselines.md).)

Its first run, on the development machine at a load average above 100 and with 12 agents, completed 4,977 handoffs with every
checkout correct, but they queued: the handoff's p50 was 58 s and its p99 132 s. The acknowledgement's p50 was 2.8 ms and its
p99 46 ms. That run could not separate the product's cost from the machine's load, so it was repeated on an idle machine.

## The comparison

The baseline alternated with `ff30d66eea915fbeb28152ef0d242ef9b96e691f`, 90 commits later, with no warm-up, a new cluster for
each run and a new seed for each pair. Both were built with `CARGO_PROFILE_RELEASE_LTO=off`. The command, the machine and
replicated git's figures from the same benchmark are in [one-machine.md](../docs/performance/one-machine.md). Each commit ran
its own load generator; the workload is the same in both. Cells are p50 / p99 / maximum, in the order of the runs.

| Commit | Seed | Handoffs | Handoff, ms | Acknowledgement, ms | Propagation bound, ms | Files in a checkout |
|---|---|---|---|---|---|---|
| Baseline | 7101 | 4,842 | 248 / 54,291 / 62,031 | 2.8 / 93 / 193 | 23 / 263 / 484 | 188 / 746 / 976 |
| Later | 7101 | 4,842 | 40 / 204 / 422 | 0.7 / 12 / 122 | 12 / 51 / 174 | 101 / 265 / 352 |
| Baseline | 7102 | 4,852 | 690 / 36,652 / 44,653 | 2.5 / 52 / 108 | 25 / 207 / 479 | 255 / 828 / 1,258 |
| Later | 7102 | 4,852 | 58 / 248 / 731 | 0.6 / 12 / 41 | 13 / 54 / 142 | 121 / 315 / 423 |
| Baseline | 7103 | 5,003 | 118 / 1,947 / 3,511 | 2.5 / 34 / 79 | 18 / 69 / 131 | 138 / 448 / 629 |
| Later | 7103 | not run | | | | |

No run had a failure or a violation. The later commit's worse p99 is an eighth of the baseline's best.

**The sixth run is missing, because of a wrong estimate.** The plan allowed about three minutes a run and 24 minutes in all.
Deleting a run's 1.4 million files and syncing took another 84–118 s, so the time limit came first. The missing seed is the one
on which the baseline did best, and the two complete pairs probably overstate the typical gain.

## Where the time went

The ranges of each stage's p50 over the runs, in ms:

| Stage | Baseline | Later |
|---|---|---|
| A commit's scan of the working tree | 23–48 | 2.1–3.6 |
| Making the commit durable | 11–26 | 3.6–5.4 |
| A merge's work before it is made durable (`merge_scan_ms`) | 34–85 | 6.2–9.2 |
| Writing a checkout | 29–71 | 12–17 |
| Waiting for an idle sending agent (p99, not p50) | 1,077–47,212 | 4.3–4.7 |

- The baseline's tail is queueing. Its 24 agents cannot sustain 83 handoffs a second, so its p99 measures the length of the
  backlog, and varies 28-fold between runs. The stages are the better measure of speed.
- The workload is not independent of speed. With the same seed, the baseline's checkouts changed about twice as many files,
  and its merges had 5–7 conflicts at p50 instead of 1. The likely cause is that under a backlog the agents' histories diverge
  faster, which makes each handoff slower still. So the stages overstate the gain at equal work: for each file, writing a
  checkout went from 0.21–0.30 ms to 0.11–0.14 ms (the ratio of the medians).
- The baseline's runs also waited longer for the host's CPUs: 17–57 s summed over 32 cores, against 4–9 s. That is under 2% of
  the CPU time that they used.
- The largest part of a checkout's tail is now the working tree's sync: 46–51 ms at p99, of 56–65 ms for the whole write.

This comparison does not separate the 90 commits. The single changes are in [finding-changes.md](finding-changes.md),
[checkout-writes.md](checkout-writes.md), [working-tree-durability.md](working-tree-durability.md), [merges.md](merges.md) and
[leaf-feed-cost.md](leaf-feed-cost.md).
