# Storing a manifest once on a hub

## The problem

A hub stored about 4,500 bytes for each push of `weir-bench fleet soak`, against a target of 3,200. We parsed its summaries after 80,000 pushes, a tenth of them landings.

| Bytes for each push | Before | After |
|---|---|---|
| Log: manifests of up to 4 KiB, and larger ones | 652 and 645 | 648 and 698 |
| Log: deltas, local copies and the rest | 1,186 | 1,175 |
| Summaries: manifests | 1,300 | 157 |
| Summaries: blob ids, and the headers of batches and frames | 230 | 218 |
| Index, which varies with its merges | 513 | 512 to 566 |

The summary's copy of a manifest did four jobs. It let a replay compute the closure without the log. It kept a damaged manifest and its descendants visible (P3).
It let a rebuild of the index read sequentially. And it served a damaged manifest before any peer answered.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| No copy: the gate reads the log | A rebuild seeks through the blobs, and one flipped bit hides every descendant until a repair |
| Copy only the references | Ids are 32 of an entry's 45 or so compressed bytes |
| Copy only the references that the frame lacks | A pure function of the frame, but half of the bytes are collapses, which inherit every entry |
| Log each promotion, and let a replay trust it | A second kind of truth, and the last frames still need a copy |
| A new, smaller outline without its own id, and with the git id | About 40 bytes a push less (calculated), for a new format. Not built |
| **The outline of [scoped leaves](leaf-growth.md), for each batch whose manifests follow their files** | Keeps the first three jobs, with no new format and no migration |

**What it gives up** is the fourth job. A damaged manifest is unreadable on that hub until a peer sends it again, as a damaged blob always was. A backup has no peer, so it keeps whole copies.

0.5.0 can parse outlines, but its hubs were never tested with them: their writer would wait for the summary on a cold disk. So a hub writes them only after finalization.

## Who looks the files up

An outline claims that the files are stored, so their lookups must precede the write, where the gate made them after it. They moved to the verification, on any thread.
The writer checks only the files that were absent then, since an earlier batch may have been staged meanwhile.

A scan job may wait for the disk, because other work overtakes it. A verification delays every later batch of its connection. So this check never waits and makes at most 4,096
lookups, and otherwise the batch keeps whole copies. In the soak, those were under 1 byte a push on each hub.

## What it gains and costs

Commits 8147d28e and 709ac370 ran in turn, three times each, on a quiet machine with 32 cores. Each soak had 80,000 pushes in 20 s.

| | Before | After |
|---|---|---|
| Bytes for each push: log, summaries and index | 4,728, 4,846, 4,572 | 3,366, 3,650, 3,534 |
| Of those, summaries | 1,600, 1,667, 1,529 | 373, 379, 382 |
| Summaries of a hub that was rebuilt from its peers | 1,587, 1,651, 1,508 | 512, 590, 544 |
| That hub's rebuild, s | 8.4, 10.5, 8.1 | 8.6, 7.7, 15.6 |
| Rebuild of the index, s | 4.2, 4.7, 3.1 | 1.7, 1.3, 3.0 |
| The same with the store's files evicted, s | 4.1, 4.9, 3.2 | 1.5, 1.6, 2.9 |
| p99 at 833 pushes a second, ms | 4.3, 3.7 | 4.5, 3.7 |
| Pushes a second of 20,000 offered, three hubs on 8 cores | 18,679, 18,943 | 14,167, 16,989 |

A restart took under 50 ms, with almost nothing to replay. The runs reached their timeout before two of the push measurements and all those of landings.

### The push rate

Those two pairs suggested a cost of 10 to 24%, and we blamed two serial steps. **That guess was wrong: the cost is about 2%.** `perf` took 4,563 samples of the hubs' threads at 4,000 pushes a second:

| Step | Thread | Samples |
|---|---|---|
| Decompress the manifest and build its outline | Flush | About 15 |
| Decode the outline | State machine | 7 |
| Check the unresolved files | State machine | 11 |
| Look the files up | Verification | 44 |

The last step searched the index for the batch's own blobs, which the writer accepts without a lookup. It now skips them; by the profile that gains at most 1%, and it was not timed by itself.
Then one commit ran with and without outlines (`mark_finalized` left them off), in turn, eight times each, on the quiet machine:
`weir-bench small-push --hub-cores 8 --rates 20000 --duration 5`.

| Median and range | Without outlines | With outlines |
|---|---|---|
| Pushes a second | 18,040 (14,648 to 18,692) | 17,630 (17,009 to 18,120) |
| CPU time of a run, with the driver, s | 52.9 (51.6 to 62.0) | 53.9 (52.9 to 55.5) |

The difference is within the noise. Moving the serial steps to the verification could gain about 0.5%, so we left them.

## What went wrong

- **The writer waited for the disk** in 10 of the simulator's first 1,000 seeds (I13). A large manifest's parents had been preloaded by its scan job, which an outline no longer needs. The verification now preloads them.
- **An outline has no git id.** A scoped leaf that replayed one no longer found that imported commit by its git id, since 0.4.0. Such a manifest now keeps its whole copy, on leaves too.
- **After a skipped frame no outline is trusted,** so a new one would have left its manifest without any usable copy. Such a store now writes none.

## Tests

Code that reads a manifest on a hub had never met a single damaged one, and the simulator's flips rarely hit one. So for one sweep we made each flip of a hub's log damage every manifest in that
file, and chose the log 30 times as often. 4,500 seeds of `data-loss`, `ledgers` and `all`, with 5,267 such faults on all nodes, had no violation. Nor had 10,000 unchanged seeds of five profiles.

The store's tests of crashes, flipped bits, lost frames, mutations and interleavings now run with and without outlines. Nine bugs were planted in the new code, one at a time. One survived, a check of the wrong file's
cache, because its test had cached neither file; it now fails.

A model that had written none of this then tested the real programs: 128 faults on the leader of three hubs, during landings. They damaged its newest 3 or 80 manifests, with both peers, one or none; its summaries; both files of
a frame; and deleted its index, with SIGKILL during the recovery. Four of the nine runs also went back to 0.5.0 before finalization. Seven ended with a restore from a backup that had been damaged and updated. No acknowledged landing was lost, and
`weir verify` printed what 0.5.0's did. Neither release's `verify` reports damage to a summary alone, which it derives again from the log.
