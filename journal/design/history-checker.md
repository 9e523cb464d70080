# The history checker

## Problem

The simulator runs the store and the state machines, but not the sockets, threads, daemon, working trees, HTTP server or a
real file system, and its checks share their authors' assumptions. The checker had to test the shipped binary from the
documentation alone. Self-repair makes that hard: a hub that loses an acknowledged push gets it back from a peer within a
second, and does not answer until it has, so a client sees nothing wrong.

## Decisions

**Look at a disk before the node can repair it.**

| Option | Verdict |
|---|---|
| Read after the restart | Proves I9, and nothing about `fdatasync` |
| Cut power to every hub at once | Used, but one of twelve copies is enough to pass |
| `weir verify` on the stopped hub | Gives counts and a digest, not which manifests are there |
| Start a copy of the hub without a network | Needs a namespace and a copy of the disk for each fault |
| Search the log files for records as format.md encodes them | Chosen. It checks each manifest's hash and needs no knowledge of frames or indexes |

The search at first found a blob by its tag and id, and did not rehash it or follow a chunk list. Its first version took a manifest entry (mode 1, then an id) for a chunk list's record (tag 1, then an id),
so every blob looked present. Two runs passed that way. The unit test that removes the blob found it.

A leaf is simpler: without a daemon, `weir log --all` is offline, so the observer lists it before starting the daemon.

**Know the right content without asking weir.** Comparing checkouts with each other would pass a commit that dropped a
change. An agent records the digest of its tree under a unique message before it commits, which also covers a commit whose
reply never came. A storm's tree is a function of which of the 16 agents are among a manifest's ancestors, so every merge has
an expected tree and the checker needs no merge algorithm. The price is that a storm has no conflicts.

**Small trees, every manifest.** An archive of 60,000 files is 600 MB, so a run could read a few. With 25 files, the first
run on real machines compared all 53,043 manifests, 185,868 trees in all.

**Record differences.** A complete timeline is about 1 MB of ids by the end of a run, and that run took 10,141 of them. An
observer records what was added and what is absent, and ids are cut to 64 bits. The whole history compressed to 17 MB.

**One clock for each boot.** Clock skew is one of the faults, and power loss restarts the recorder. The first recorder on a
machine stores the offset between the wall clock and the boot clock, and later ones reuse it.

## Does it catch bugs?

These are bugs of the simulator's `planted/bugs.toml`, built into the real binary.

| Planted bug | Run | Result |
|---|---|---|
| Acknowledge with one copy | One machine, 2 rounds | Caught by five checks, of P1, P3 and P4 |
| Answer before catching up | 2 rounds, polling a failed hub every 250 ms | **Missed** |
| The same | 5 rounds, polling it every 3 ms | Caught: 5,184 manifests disappeared |
| Publish before the fsync | Real power loss of one machine with five leaves | Caught on all five: 127 manifests disappeared |
| The same | Real power loss of one hub | **Missed**: the bug exposes only the newest frame, and this hub lost none |
| The same | Real power loss of all 12 hubs | Caught by P1 and P3: one acknowledged push was on neither named disk |
| Skip deduplicated artifacts in the acknowledgement | 2 rounds | **Missed** |

A small repository catches up in milliseconds, so the first observer nearly always arrived after the wrong answers had
ended. We changed the polling and the number of rounds together, and did not separate their effects. The last bug needs a sole
copy that a later batch overtakes, which this load does not arrange; the simulator covers it.

## What it found

On one machine, five minutes of load with about 260 faults found nothing. The first run on 21 machines (639 s, 60,059
acknowledged pushes) reported two things.

**A cursor that starts with `-`.** Cursors are base64url, so one in 64 looked like an option, and `weir leaves --cursor C`
failed with a usage error. It hit 2 of 40 leaves, at the final listing, and no retry could help. The option now accepts a
leading hyphen.

**Three wrong missing lists, which were right.** The writer withholds a parent, and later pushes it together with a new blob.
The check assumed that they reach other hubs together. But a hub that lacks the parent also asks for it by id, and then it
holds the parent and truthfully lists the blob. We confirmed on the running cluster that the listed ids and paths were the
parents'. The check now accepts that blob in place of the parent, never both, and only between the parent's supply and that
hub's confirmation. The load did not change, and a second model reviewed the new check for strictness.

Those two were the only reports. The three partitions of that run healed in 1.9, 1.7 and 1.7 s. The same schedules were then
run again on the fixed code, without a violation: 61,626 pushes under 102 faults, and 31,116 under 94. Partitions into two halves, one
hub and the rest, and three groups healed in 1.7, 1.4 and 2.8 s. The simulator meanwhile found three faults of
scoped leaves that this checker's runs had passed. Its load did not yet widen a scope or fill a leaf's disk, so zero violations
said little about those paths.

## The second version

A second model, which had written neither the product nor the checker, listed the promises of the README and docs/ and compared
them with the checks. The first version had no tokens, backups, damage, conflicts, events, pulls, widened scopes, relay outages or
lost leaf disks, edited files only by `write`, and missed one planted bug. [testing.md](../../docs/internals/testing.md#promises) has the new list.

| Question | Options | Choice |
|---|---|---|
| What does P3 mean for a leaf that was rolled back? | Exempt the leaf; or keep its name and excuse single manifests | Neither. The checker renames it (`leaf#1`), and the new node inherits what the snapshot had shown. Every existing check then applies unchanged |
| What may a damaged node do? | Accept `damaged` and failed verifications everywhere; or nowhere, as before | Only on that node. Its disk inspections are relaxed only until `weir verify` passes again, which it must |
| How is a conflict checked without a merge algorithm? | Compare with git; or compare agents with each other | One agent makes both sides, so the documentation fixes the result to the byte |
| Which hubs were "down" during a backup? | Ask the fault injector, which on real machines is outside the history | Those that failed a health check before or after it, or any request during it |
| Is a blob on a disk? | Its tag and id occur in the file, as before | Rebuild it from its delta bases and rehash it. That takes 0.5 s of CPU for a 51 MB store |

Each new check has a unit test that makes it fail. These bugs were also built into the real binary, and run for one round:

| Planted bug | Result |
|---|---|
| Skip deduplicated artifacts in the acknowledgement, first attempt | **Missed.** The client waited until the hub served the blob before it pushed the duplicate. By then the peers had it too |
| The same, with 64 blobs that are pushed one by one during the large push | Caught in both runs: 22 and 15 times, a named hub lacked the blob |
| Revocation is ignored | Caught: 660 requests |
| A read-only token may write | Caught: 17 requests |
| Conflict markers may be committed | Caught by two checks: 22 commits |
| A backup is not updated | Caught: 28,465 comparisons |
| `scope widen` does nothing | Caught by P5 and by the pull check |
| The scrub ignores damage | **Missed** at first: the run waited for the repair, gave up silently and went on, and the final state was clean. A wait that ends without a repair now ends the run |
| `pull` does nothing | **Missed** twice. A running feed is as quick as the next listing, and without a daemon the leaf reports `isolated`, for which nothing is promised. [Caught since](checking-landings.md#requests-with-one-right-answer) |

It found two faults of the product. The first was known: version 0.1.0 left edits through a mapping or a hard link out of a commit
(132 wrong trees in two rounds). The second was new. A recovering hub with an old disk checked a token before it checked its own
state, so it answered a revoked read-only token with `forbidden`, from its stale table. No request got through, but a hub must
not answer before it has caught up (I9). It now answers `recovering`.

One report was the checker's own fault. `weir cat` waits for the repair of a damaged blob and then exits with status 4, and the
checker stopped reading there, so two other damaged blobs were never read and `weir verify` failed. It now repeats the read once,
and requires every file.

The first run of this version on real machines found nothing; [testing.md](../../docs/internals/testing.md#results) has the latest counts. Checking
it took 95 s. Comparing each of its 3,233 pulls only with what the leaf's previous pull from that hub did not cover made that 65 s
(one run each, on a busy machine), with the same report.

## Wrong guesses

- We expected the working trees to break first under power loss, since their files are synced late. Daemons logged 560
  repairs in that run, and no tree that `status` called clean was wrong.
- After a restore of every hub from a backup, the leaves were one check-in ahead for 15 s with no alarm, which looked like a
  violation of P5 and matched the runbook. The digest comparison closed the gap within 30 s, so the runbook was too modest.

## The runs for 0.2.0

| Commit | Load | Acknowledged pushes | Faults | Convergence after the partition | Violations |
|---|---|---|---|---|---|
| "Add a check of a rolling upgrade between two builds" | 693 s | 69,157 | 102 | 2.3 s | 0 |
| "Feed clients at the full bulk rate again", with new seeds | 769 s | 74,342 | 118 | 3.0 s | One error code |
| "Claim file watches in few blocks, and continue after the last claim" | Aborted after 5 minutes, when that violation was fixed | | | | Not checked |
| "Keep the error of a merge's history fetch", with the second run's seeds | 755 s | 73,448 | 118 | 2.4 s | One timeline (P3) |

The second run's violation was of the promise that every error under faults is retryable, and of none of P1 to P5. A leaf scoped by depth needed four older
manifests for a merge just as its machine was cut off. `merge` discarded the fetch's error, a timeout, and reported `history_missing` with exit
status 1, which tells an agent not to repeat the command. It takes a merge beyond the scope during an outage: one met that, in a run with 2,252 merges.
The merge now keeps the fetch's error. No merge of the last run met that case, so only the test of a shallow leaf's merge shows the fix.

The last run's violation is a documented limit, met for the first time. Two drawn faults followed each other: a hub was rolled back with its
position file, and was then cut off. In the second run it reached its peers just before the partition. In the last one it started listening
0.25 s after the cut, found no sign of a loss, and stopped waiting for peers after 1 s, as I9 allows. At the heal a client's request arrived
0.23 s before the first peer's vector, and got the snapshot's timeline. We neither excused the case in the checker nor repeated the run.

A restarted hub could stay in `recovering` until at least one peer has answered, which would have prevented this. A hub that restarts alone would then
serve no reads, although it can acknowledge no push either way. Version 0.3.0 does that;
[rollback-detection.md](rollback-detection.md) compares the rules that were tried.

## Faults that overlap

That violation needed two faults at once, and the run on one machine never had two: it lost a disk only while all hubs served, and never
restored a position file. So the rule that a hub with a lost disk waits for *every* peer was not tested there either. Each round now
arranges these cases. The table gives the manifests that a hub's timeline lost, in one round with 4 hubs for each of two seeds.

| Fault | 0.2.0 | "Keep a restarted hub recovering until it has caught up with a peer" | With "Remember each peer's position across restarts" |
|---|---|---|---|
| Rolled back with its position file; peers paused, and resumed together | 26, 31 | 0, 0 | 0, 0 |
| The same; peers resumed one at a time, the first paused again four times | 19, 31 | 0, 0 | 0, 0 |
| The same; peers killed and started one at a time, the first killed again four times | 22, 22 | 0, 0 | 0, 0 |
| The same; all hubs start together | 0, 0 | 0, 0 | 0, 0 |
| Two hubs acknowledge alone. One is emptied or gets an old disk, and starts with the others while its partner is down | 0, 0 | 0, 0 | 0, 0 |
| The same, rolled back with its position file | 41, 56 | **72, 51** | 0, 0 |

The last row was added to test the first fix, and showed that waiting for one peer is not enough. The hubs that could have told of the rollback had
restarted, and kept a peer's position only in memory. The same runs showed what else a rolled-back hub did: it served revoked tokens, refused valid ones,
denied deferred manifests that it had acknowledged, and gave a backup that lacked acknowledged pushes.

These faults also found an error that has nothing to do with rollbacks. While both holders of a new token were down, `token revoke` asked the other hubs, and answered
that no such token exists, with exit status 1. The token was valid again when they returned. It now exits with status 4. That occurred in both runs
on the first fix, and in neither on the second, which still had the error: a token must be created and revoked within one fault of 5 s.

| Question | Options | Choice |
|---|---|---|
| How is a hub cut off on one machine? | A proxy for each link; network namespaces; pausing or killing the peers | The last. It needs no privileges or addresses, and gives both timeouts and refused connections. Real partitions remain for the run on several machines |
| Are the hubs that must lack a push paused or killed? | Paused, they keep their memory, and the first fix might pass | Killed. A paused hub's socket buffers take the pushes, and it has them when it resumes |
| A peer records positions once a second, and the promise needs one record after the snapshot | Sleep longer; or wait until its position file changes | Wait, so that a loaded machine cannot move the fault into the [documented limit](../../docs/reference/promises.md#limits). This was added before any run met that limit |
| What if the fix made hubs wait for each other for ever? | Rely on the final convergence, when all hubs are up | A fault of its own: all hubs are killed, and any two that start must acknowledge a push |

The cost is time: a round went from about 45 s to about 2 minutes, and `cargo test` runs one.

After those fixes, 26 rounds with new seeds and 3 to 12 hubs found no violation in 109,711 acknowledged pushes. Six of them ran on "Count a peer with a lost frame
only after its salvage, and set the version to 0.3.0". None met the case of that commit, which the simulator found: a round never damages one hub while it rolls back another.

## The run for 0.3.0

The run on 21 machines was repeated once, with the seeds of the run that broke P3. Before it, two more local rounds, with 4 and 12 hubs, passed on the same commit.

| Commit | Load | Acknowledged pushes | Faults | Convergence after the partition | Violations |
|---|---|---|---|---|---|
| "Take only a newly remembered batch for a rollback of the process" | 754 s | 73,506 | 120 | 2.2 s | 0 |

**The same seeds did not repeat the failure's conditions.** They drew the same faults on the same machines, including the rollback of hub-12 and the partition
right after it. But the hub connected to ten peers within 40 ms of listening, just before the cut, and so knew of its loss, as 0.2.0 would have. A seed fixes the
order of faults and not that race, so the repeat alone would have said nothing about the fix.

The run therefore had four faults that arrange the case: stop a hub, restore its data and position file, cut it off from its peers but not from clients, and only then start it.
We chose the hub that had failed, the one that dials every peer, the one that every peer dials, and one other.

| Hub | Answer to every recorded request while it was cut off | From the heal until it served |
|---|---|---|
| hub-12 | `recovering` | 5.6 s |
| hub-1 | `recovering` | 4.5 s |
| hub-9 | `recovering` | 4.2 s |
| hub-6 | `recovering` | 5.7 s |

These four faults were not run on real machines against 0.2.0. The local rounds above show that it fails the equivalent ones.

Of 124 planned faults, four were skipped, against two in the earlier run. Each was a lost disk about 2 s after another, whose hub had not caught up within the 3 s that the
injector waits. The two additional skips were old disks, one of them with its position file.

A hub can now restart itself when it concludes that its process was rolled back, and a needless restart breaks no promise that the checker tests. So we searched the logs too.
No hub reported such a rollback, started without a fault, or panicked. The only error was a position file that could not be written while that hub's disk was full.

## Inspections on an overloaded machine

At a load average of 200 to 300 on 32 cores, both runs of CI reported `interface.endless_retries`. We suspected a damaged manifest that no peer had sent, but no
damage was injected in that period. A killed hub is started only after the checker has read its disk, which took up to 184 s instead of 3 to 8 s. We did not separate
the shares of the CPU and the disk in that.

| Violations in two runs | Cause | Change |
|---|---|---|
| 17, while two of four hubs were stopped | The checker. The second hub's inspection began only after the first one's, and the other nodes had no majority meanwhile | The records of hubs that were stopped together span all reads. They explain other nodes' failures only if no majority was left. A disk is compared with all that was acknowledged before the record's end, not its start |
| 6, on leaves, while one hub was stopped | The load. Commands have a timeout of 1 s. The median acknowledgement took 0.54 to 0.59 s instead of 0.11 to 0.15 s, and the checker, which runs the hubs' proxies, recorded nothing for 29% of the time (gaps over 0.2 s). Landings continued, with gaps under 6 s | None. Exempting them would hide a leaf that fails to leave a stopped hub |

The two histories, with their inspections merged in this way, keep only those 6 violations.
