# The position file is synced while the log is

## The problem

A hub records each flush in its position file before it shows it, so that [a rollback is noticed](../bugs/replication/rollback-within-a-second.md). 0.5.0 synced that header after the log.
With a preloaded sleep in each fsync, the slope of the median latency counts the fsyncs in a row: 2.2 for a push and 6.1 for a landing, where 0.4.0 had 1.1 and 3.6.

## Options

| Option | Slopes | Verdict |
|---|---|---|
| No fsync of the header | 1.1; 3.5 | A power loss can drop its last second, which hides a rollback |
| The header, synced at the same time as the log | 1.1; 3.5 | After a power loss it can be one frame ahead. That looks like a rollback, so the hub would wait for every member, and one dead hub would stop the cluster |
| The same, and accept a header that is one frame ahead | | It cannot be told from the rollback of an acknowledged frame |
| **A copy of the frame, synced at the same time as the log** | Below | Chosen. A start appends the copy, which is right in both cases |
| That copy in a file of its own | | Every runbook that keeps or deletes the position file would have to name it |
| Answer a landing at its Raft commit | About 3 ms less, at 2 ms an fsync | Gives up the second stored record |

## The rule

Two slots of 64 KiB alternate, so a torn write leaves the frame before. The header is still overwritten after each flush, but is not synced. A start restores a copy only if the header does not cover it and the log ends exactly at its start.
In any other case a copy that is ahead of the log is a loss, and so is one that the disk has no space for. The start then raises the header, so the evidence outlasts the slots.

A larger frame, a hub that is recovering, and a cluster that is not finalized use the header's fsync as before. 0.5.0 cannot read a file with slots.

## Result

Three hubs on tmpfs, at a low rate, on six cores of a busy machine. One run each, as the median in ms:

| fsync 0; 8 ms | Push | Slope | Landing | Slope |
|---|---|---|---|---|
| Before | 2.2; 23.0 | 2.6 | 5.1; 60.6 | 6.9 |
| After | 2.0; 12.9 | 1.4 | 5.0; 38.1 | 4.1 |

On a quiet machine, in three alternating runs with an fsync of 8 ms, a push then took 12.2 to 12.4 ms and a landing 36.1 to 36.7, where 0.4.0 took 11.8 to 12.3 and 35.3 to 35.4. The slopes were 1.3 and 4.0, against 1.3 and 3.9.

One shared virtual disk overlaps two fsyncs only partly: 430 µs for one, 794 in a row, and 643 together. So the gain is largest where an fsync is mostly a round trip.

**Cost.** A small frame is written twice, a flush wakes one more thread, and the file that is replaced once a second has 132 KiB more. It holds up to two frames of content until then.

**A leaf still syncs its log and then its end marker,** so its commit has two fsyncs in a row. Its push is sent meanwhile, so the hubs' fsync adds nothing to them.
Without the second, one damaged sector after a power loss would look like a torn write. Synced at the same time, the marker could be ahead of the log, and a power loss would look like damage.
Only a copy of the frame resolves that, as on a hub. It was not built: it would write every small frame twice on the agents' machines, whose CPU is the limit of a handoff, and saves 0.15 ms on the disk above.

**Tests.** crates/weir-node/src/hub/position/power_loss_tests.rs starts from each combination of lost sectors and a lost frame. It fails with one slot, and without the restoration. The simulator does not model the slots, and no test cuts a real machine's power.
