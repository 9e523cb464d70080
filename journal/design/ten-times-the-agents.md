# 30,000 agents, in parts that fit one machine

## Problem

The target is 30,000 agents on 1,000 shared leaves, at 50,000 pushes and 2,000 landings a minute, with a handoff p99 of 1 s. The cluster's budget allowed one run of it, so each part was first tried on one machine:
the hubs' tokens, one hub's connections, and a leaf that follows 33 landings a second. That machine had a load average of 100 to 340 from builds, so the figures below are from two reserved cores, or are CPU times, unless they name an idle machine.

## The hubs

| Part | Finding | Change |
|---|---|---|
| A start with 30,000 tokens | It verified each signature on one thread before it listened, which is the whole outage when every hub restarts | All cores verify. From the store's opening to listening, in three alternated runs on two cores: 1.33, 1.80 and 1.64 s before; 0.99, 0.98 and 1.04 after. `cluster up` of two hubs on 16 idle cores, also alternated and with other changes: 2,433, 2,386 and 2,380 ms; 934, 834 and 938 |
| Creating them, 30 in a push | Each push copies the map of all tokens. A hub's CPU for one grew from 7 ms with under 7,500 tokens to 13 ms with 30,000 | None. It is paid once, and a fleet that makes a token for each sandbox [issues](confined-tokens.md) them |
| 4,250 connections of 2,000 tokens, under 20,000 pushes and 2,000 landings a minute | 0.35 cores, of which the state machine's thread had 0.13, and 270 MB. No loop over the connections runs more often than the tick | None |
| All 50,000 pushes, on each of three hubs | 0.7 cores, and 635 MB after 140 s | None |
| Faults under 6,000 tokens, on an idle machine | [No agent's request failed](../../docs/performance/fleet.md#the-hubs-share-of-a-large-fleet), and a restart of every hub delayed them by 0.9 s at p99. A token reconnects at its next use, so there is no storm | None |

A note in the store that lists the verified records would make a start's cost independent of the tokens. It would also be a second source of trust in the admin key, so it was not built.

## A leaf of 30 trees

`fleet local --shared --agents 30 --machines 2 --machine-cores 1 --fleet-agents 12000 --rate 20000 --search-share 0` gives each leaf the target's pushes and landings. One run of 150 s had 249 handoffs, on memory instead of a disk.

| | p50 | p99 |
|---|---|---|
| Handoff, ms | 395 | 2,041 |
| The files that its checkout changes | 2,778 | 14,654 |
| The receiver's `.git`; the sender's, ms | 122; 37 | 890; 495 |
| Comparing the trees; planning; the mount's update, ms | 11; 11; 18 | 168; 132; 124 |
| The wait for the manifest, ms | 9 | 68 |

The core was 44% busy: 19% with commands, 6% with the mounts' updates, 3% with the shared packs, and 3.5% with the leaf's replication. No function had over 1.3%.
A checkout changes three times the files of one at 3,000 agents, since `main` moves four times as fast and each agent works at the same rate. The slowest handoff was a conflicting merge, whose commit read every merged file through the mount.

With two idle cores for each of four leaves, a disk, and the later work on `.git`, merges and the mount's updates, a run of 80 s gave 218 ms at p50 and 990 at p99 for 260 handoffs. `.git` was still 40% of the time.

A merge of [shared packs](shared-git-packs.md) held the lock under which any new pack is written. While it runs, nothing packs the new blobs, and after 1.5 s at this rate a checkout lacks 256 and needs a shared pack of its own. It then waited for the whole merge.
A merge now has a temporary file of its own, and no lock. That was found by reading, after a run on busy cores in which `.git` took up to 9 s, and its gain is not measured.

## 124 clones beside the hubs

An [earlier flood](stale-leaves.md) had failed 32 other operations, and the disk was the suspect. `fleet overload --floods clones --concurrent-clones 124` ran twice on an idle machine, for 20 s, with the clones on its disk.

| The three hubs' stores | Acknowledgement, p50 / p99 | Landing, p50 | Failed requests |
|---|---|---|---|
| In memory | 1.0 / 5.4 s | 5.7 s | 1 |
| On the clones' disk | 4.0 / 14.8 s | 10.8 s | 5; a hub heard no other voter |

So the disk is only part of it. The clones also took over 20 of the 32 cores, which the hubs shared, and the second run's host withheld some CPU. The failures are timeouts of hubs that a machine's other processes starve.
These runs cannot show how much of the delay a hub on its own machine would have.

## The benchmark

| Problem | Change |
|---|---|
| 1,000 clones are 160 GB, or 133 s on the links of 12 hubs | A host clones once, and `clone --image` copies that for its other leaves. The herd of 1,000 is therefore not part of the run |
| One absent machine kept its senders from starting, and then theirs | They record a failure, and go on |
| A conflict near the end landed up to a minute after the load, and convergence was timed from before that | A resolution ends with the load. The report times convergence from the last landing of any machine |
| The warm-up discarded the samples of convergence, and a hub that did not answer discarded the whole report | Neither does |

A report of 315,000 handoffs, from copies of four records, took 46 s of CPU and 2.4 GB.

## A starved state machine

The first run on the cluster collapsed within 30 s. One hub's state machine had spent 275 of 330 s in its steps, and a frame waited 0.8 s for it on average. But its thread had used only 52 s of CPU.
Each hub had 26 to 80 runnable threads on eight cores, mostly queries for merge bases. [Fairness](fairness.md) starts each client's jobs at once within 5% of a core, and nothing bounded the sum of those allowances.
So the thread that replicates got the share of one query, its hub fell behind its peers, and the leaves moved and asked again.

| Of 84 samples of that thread | Change |
|---|---|
| It ran 12 to 26% of the time | Jobs beyond half of the cores get a tenth of the weight |
| 17 released the store's write lock, which wakes every waiting reader | A frame indexes all its batches under one lock. A batch takes one fewer, of at least two |
| 14 compared held replies with the stable vector, all of them in each poll | They become stable in order, so a poll stops at the first that is not |

| Option for the jobs | Verdict |
|---|---|
| A limit on the running ones | With a slow disk, a fetch from the cache would wait behind cold ones |
| A higher priority for the state machine | It needs privilege, and the threads that it starts inherit it |
| A lower priority for all jobs | A hub that shares its machine would answer every fetch late |
| **A lower priority for the excess** | Chosen. No job waits, and a hub with few jobs is unchanged |

These three changes follow from the profile, and none has a measurement of its own.

## Wrong guesses

- That a leaf's CPU for large checkouts would break first. The hubs did: neither `many-leaves` nor the wire clients ask for merge bases, as each tree's `.git` does, and loopback has no limit on packets.
- That 200 leaves in one process could time a reconnection on the busy machine. They need about seven cores to follow `main`, and their pulls took 30 s while the measured hub was idle.
