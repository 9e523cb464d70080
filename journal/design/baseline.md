# The baseline commit, and what tuning gained over it

## The baseline

The tag `baseline` is commit `5b6e53f83bb3831acef91541b2240442c82df44c`, "Test the HTTP API end to end, and document it". It
is the early version in which the handoff ran end to end, before it was tuned. (A manifest's baseline is another subject:
[baselines.md](baselines.md).)

Its first run, on the development machine at a load average above 100 and with 12 agents, completed 4,977 handoffs with every
checkout correct, but they queued: the handoff's p50 was 58 s and its p99 132 s. The acknowledgement's p50 was 2.8 ms and its
p99 46 ms. That run could not separate the product's cost from the machine's load, so it was repeated on an idle machine.

## The first comparison

The baseline alternated with `ff30d66eea915fbeb28152ef0d242ef9b96e691f`, 90 commits later, with no warm-up, a new cluster for
each run and a new seed for each pair. Both were built with `CARGO_PROFILE_RELEASE_LTO=off`. The workload and the machine
are those of `git show f3860ee7:docs/performance/one-machine.md`, but with 60,000 files and 60 s of load. Each commit ran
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

## The second comparison found a regression

The baseline alternated with `cbe4a3f`, "State which commit the working-loop figures measure", three times each, with no warm-up.
Both were built with thin LTO and one codegen unit, and ran with `fs.inotify.max_user_watches=4194304`. Only the later commit
logged at `debug`. The trees had 60,000 files, and the load lasted 60 s. Replicated git ran between the runs; its figures are in
`git show f3860ee7:docs/performance/one-machine.md`. The later commit's, with the cores 85–90% busy:

| Measure | Seed 8301 | Seed 8302 | Seed 8303 |
|---|---|---|---|
| Handoffs | 5,015 | 5,011 | 4,996 |
| Failures, violations | 0, 0 | 0, 0 | 0, 0 |
| Handoff, from the scheduled start until the checkout returns, **seconds** | 40 / 109 / 122 | 21 / 80 / 94 | 11 / 62 / 75 |
| Durable at the sender until visible at the receiver, ms | 23 / 60 / 117 | 27 / 67 / 114 | 26 / 62 / 122 |
| A commit's acknowledgement, ms | 1.1 / 14 / 30 | 1.1 / 15 / 69 | 1.0 / 14 / 45 |
| A checkout's wait for its working tree's lock, ms (p50 / p99) | 0 / 3,577 | 0 / 2,815 | 0 / 2,256 |
| Files that a checkout changes | 500 / 1,200 / 1,522 | 500 / 1,379 / 1,768 | 438 / 1,275 / 1,682 |

The baseline's:

| Seed | Handoffs | Failures | Handoff, ms | Acknowledgement, ms | Propagation bound, ms | Files in a checkout |
|---|---|---|---|---|---|---|
| 8301 | 5,015 | 1,468 | 3,816 / infinite | 2.2 / 302 / 990 | 31 / infinite | 277 / 881 / 1,186 |
| 8302 | 5,011 | 0 | 106 / 583 / 916 | 2.0 / 26 / 67 | 18 / 63 / 110 | 126 / 322 / 395 |
| 8303 | 4,996 | 0 | 336 / 23,883 / 30,368 | 1.8 / 37 / 136 | 20 / 115 / 234 | 258 / 790 / 1,104 |

With seed 8301 the baseline wrote 77 GB and filled the disk. Besides the failures, the run reported 1,313 violations. The first was a
checkout that failed with `disk_full`, and the others were not examined. Its other runs had none.

**I expected a gain, and the later commit lost at p50 in all three pairs, and at p99 in the two that the baseline survived.** Its
handoff's p50 was 11–40 s, where `ff30d66` had 40–58 ms in the first comparison. Waits for the host's CPUs do not explain it: 7–21 s a
run over 32 cores, against 5–43 s for the baseline. The ranges over the runs without failures, in ms:

| Stage | Baseline, p50 | Later, p50 | Baseline, p99 | Later, p99 |
|---|---|---|---|---|
| A commit's scan, with the wait for the tree's lock | 20–41 | 16–22 | 90–125 | 2,138–3,144 |
| Of that, the wait for the lock | | 0 | | 2,106–3,132 |
| Making the commit durable | 10–21 | 3.3–5.0 | 59–102 | 19–31 |
| Writing a checkout, with the wait for the lock | 27–58 | 32–41 | 105–163 | 2,299–3,626 |
| The same for each file (the ratio of the medians) | 0.21–0.22 | 0.06–0.09 | | |

The work itself is faster. The tail is the lock, and the backlog then makes checkouts two to four times as large.

**The probable cause** is `WatchQuota::claim_block`, which a daemon calls under the tree's lock for every 512 file watches. It
searches from the first block each time, with three `fcntl` calls for each block of another tree, and each call walks the file's whole
list of locks. 24 trees that claim together interleave about 2,800 one-byte locks, which therefore do not coalesce. The same calls,
replayed from one Python thread on a temporary file with 24 owners, once for each size:

| Blocks already claimed | Calls for one claim | CPU, ms |
|---|---|---|
| 256 | 738 | 2.0 |
| 1,024 | 2,946 | 16 |
| 2,800 | 8,052 | 107 |

The kernel serializes the calls on one file, so 24 daemons at 107 ms would each wait 2.6 s, which matches the measured waits. The
runs were not profiled, and no fix was measured then. A search that starts at a random block and continues after the tree's last claim
would keep each tree's locks adjacent and few. The default limit of this machine, a quarter of the one set here, allows 1,024 blocks.

Deleting each run's files from 32 processes did not help much: it still took 84–96 s. The last run's report was complete, but the
time limit ended its deletion, and git's third idle run was skipped for time.

## The third comparison, after the fix

The baseline alternated with `e311500`, "Claim file watches in few blocks, and continue after the last claim"
([finding-changes.md](finding-changes.md) has the design), three times each, with no warm-up. Both had the build, the watch limit
and the command of `git show f3860ee7:docs/performance/one-machine.md`, which has the later commit's figures. No run had a failure
or a violation. The baseline's:

| Seed | Handoffs | Handoff, ms | Its worst 10 s, p99 | Acknowledgement, ms | Propagation bound, ms | Files in a checkout |
|---|---|---|---|---|---|---|
| 9401 | 2,508 | 169 / 1,579 / 2,857 | 1,849 | 2.2 / 35 / 71 | 20 / 99 / 158 | 134 / 384 / 476 |
| 9402 | 2,456 | 100 / 534 / 791 | 609 | 2.3 / 24 / 53 | 18 / 74 / 115 | 132 / 359 / 453 |
| 9403 | 2,526 | 78 / 515 / 862 | 596 | 2.1 / 27 / 58 | 15 / 64 / 97 | 124 / 379 / 452 |

**The stall did not recur, and the later commit's handoff won all three pairs at p50 and at p99.** With the same seed, the baseline's
took 1.8–4.2 times as long at p50, and 1.6–9.9 times at p99. No checkout waited more than 1.9 ms
for its tree's lock. The ranges over the runs, in ms:

| Stage | Baseline, p50 | Later, p50 | Baseline, p99 | Later, p99 |
|---|---|---|---|---|
| A commit's scan, with the wait for the tree's lock | 13–27 | 5.0–5.7 | 78–97 | 28–35 |
| Of that, the wait for the lock | | 0 | | 6.8–11 |
| Making the commit durable | 8.0–18 | 3.5–4.0 | 60–96 | 29–58 |
| A merge's work before it is made durable | 21–44 | 7.1–8.2 | 104–134 | 34–36 |
| Writing a checkout, with the wait for the lock | 18–35 | 8.7–11 | 79–110 | 42–60 |
| Of that, the working tree's sync | | 2.1–2.8 | | 33–52 |
| Waiting for an idle sending agent | 0.3–0.5 | 0.3 | 92–809 | 2.6–4.9 |

The baseline built little backlog here, so its checkouts were only 11–34% larger at p50. That makes this the closest of the three
comparisons to equal work. The later commit's tail is again the disk's syncs.

**This does not isolate the fix.** To fit six runs into the time limit, I halved the trees to 30,000 files and the load to 30 s. The
unfixed commit was not run at that size, nor the fixed one at 60,000 files. The old code would have claimed about 1,400 blocks, and the
replay above then suggests waits of about 0.7 s; that is an interpolation. The halving was more cautious than needed: a run took
105–132 s of the 175 s allowed, 38–46 s of it for the deletion.

**The later commit used more CPU over a whole run**, set-up and deletion included: 1,195–1,549 s against 1,072–1,159 s. It also took
72–85 s to reach its report, against 66–69 s. Samples every 10 s place the excess before the load, when the leaves clone and the
daemons start; during the load the cores were about 45–50% busy, against 50–65%. Adding 720,000 file watches is a candidate, but the runs
were not profiled. Waits for the host's CPUs were similar: 8–27 s a run over 32 cores, against 8–24 s for the baseline.

### At full size again

Three later runs of the fixed code at 60,000 files, not alternated with anything, are in `git show f3860ee7:docs/performance/one-machine.md`. With seed 8301
on a quiet machine the handoff's p99 was 297 ms, where the unfixed code had 109 s, and a checkout's wait for its lock had a p99 of 0.4 ms instead of 3,577. So
the quota was the cause. But the other two runs collapsed as well, for another reason: the lock waits stayed short, and every fsync took about 70 ms. One shared
the machine with builds and the other had a contended host. We did not find out whether weir's own writes contribute; the baseline also collapsed in some runs.
