# What a following leaf stores

## The problem

An active leaf grew by 3.9 GB a day, against a target of 3. That came from ten minutes of the fleet workload, which errs both ways. Large baselines and long delta
chains come later. And it counts one-time sizes: in a run of six minutes, the stat cache and unused pre-written log were 12 of about 18 MB.
`weir-bench following --speed` gave 3.5, 3.8, 4.0 and 4.1 GB a day for four successive periods of 25 minutes. We parsed that leaf's log, and that of a later run.

| Bytes for each landing, about | Before, over 59,000 landings | After, over 120,000 |
|---|---|---|
| Blobs: deltas, and copies that keep chains short | 2,150 | 1,470 |
| Manifests in the log | 1,210 | 1,310 |
| Summaries | 1,510 | 410 |
| Index | 540 | 580 |
| The rest | 130 | 130 |

## Manifests

Three quarters of their bytes are collapsed baselines, which travel as patches of a few hundred bytes. The plan was to store those patches.

| Option | Verdict |
|---|---|
| Store each as a patch | Saves about 1,750 bytes a landing. But a patch's bases are patches, so reading a baseline reads every landing that it collapsed: 1,400 manifests for a receiver at the 99th percentile, and up to 30,000 for a command without a daemon (calculated). That is time on the handoff's path. Not built |
| Store patches for the two smallest sizes only | Half the gain, and most of the receiver's cost. Not built |
| Keep no copy in the summary | A flipped bit would hide a visible manifest from a replay, against P3 |
| **Keep an outline in the summary, if the manifest's files were all stored before it** | Saves 1,100 bytes a landing, and no read gets slower |

The outline has what the gate and the index need, so a replay survives damage to either file, as before. It also takes the entries out of the gate. The job that verifies a reply looks
them up once, and the state machine checks only those that were absent then. Before, the state machine looked up every entry twice.

Two cases needed care. An outline proves nothing after a replay has skipped a lost frame, which may have held a file. And the gate must get the same references each
time that it loads a manifest, so it always reads the outline, and derives that from the log if the summary is damaged.

The price: a damaged manifest on such a leaf is unreadable until a hub sends it again, as a damaged blob always was.

## Blobs

A delta at the chain's limit was stored, and beside it the whole chain composed into one delta. That suits a feed, whose batches must be kept. Those copies were 1.7 times the deltas' bytes.

| Option | Verdict |
|---|---|
| Chains of 16 | Each link costs every checkout an index lookup and a read ([leaf-feed-cost.md](leaf-feed-cost.md)). Not built |
| **Replace the delta, and compose only the newest links, as in a binomial counter** | Chains stay at 4, though they are longer on average. An edit is rewritten about three times in 34 edits |

Hubs kept the old rule at first, since a copy there hides the delta that followers need. They [now use this one](two-terabytes.md).

## What is left

Over six hours a leaf grows by 2.7 GB a day, at 476 landings a minute. That is 2.85 at 500, before its own commits and handoffs, so the margin is small. Stored patches
would take off another quarter, at the price above.
