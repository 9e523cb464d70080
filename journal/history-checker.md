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

The search finds a blob by its tag and id, and does not rehash it or follow a chunk list; archive reads and `weir verify`
do that later. Its first version took a manifest entry (mode 1, then an id) for a chunk list's record (tag 1, then an id),
so every blob looked present. Two runs passed that way. The unit test that removes the blob found it.

A leaf is simpler: without a daemon, `weir log --all` is offline, so the observer lists it before starting the daemon.

**Know the right content without asking weir.** Comparing checkouts with each other would pass a commit that dropped a
change. An agent records the digest of its tree under a unique message before it commits, which also covers a commit whose
reply never came. A storm's tree is a function of which of the 16 agents are among a manifest's ancestors, so every merge has
an expected tree and the checker needs no merge algorithm. The price is that it makes no conflicts.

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
run again on the fixed code; [testing.md](../docs/testing.md#results) has the counts. The simulator meanwhile found three faults of
scoped leaves that this checker's runs had passed. Its load never widens a scope or fills a leaf's disk, so zero violations here
says little about those paths.

## Wrong guesses

- We expected the working trees to break first under power loss, since their files are synced late. Daemons logged 560
  repairs in that run, and no tree that `status` called clean was wrong.
- After a restore of every hub from a backup, the leaves were one check-in ahead for 15 s with no alarm, which looked like a
  violation of P5 and matched the runbook. The digest comparison closed the gap within 30 s, so the runbook was too modest.
