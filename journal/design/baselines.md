# Choosing a manifest's baseline

## Problem

A full manifest of 60,000 files is 2.7 MB compressed, and a commit's own entries are about 300 bytes. Every manifest goes to
3,000 leaves. Chains must stay within 64 links, so something has to be rewritten now and then. The choice decides the mean
bytes per push, and also the worst burst: if a rule says "the next commit after this one is large", then every agent
that forks there writes the large one.

There is a floor. With depth D, writing each entry at most r times covers C(D + r, r) commits. For 1,000 commits of distinct
files and D = 63 that is r = 2: about 1.9 entries written for each one changed.

## Options

`history baselines`: 3,000 agents fork from `main`, 20,000 pushes, one in five a landing. The burst is 3,000 forks from the
parent of the run's largest manifest. docs/performance/history.md has the whole table at commit `f3860ee7`.

| Strategy | Mean bytes | Burst | |
|---|---|---|---|
| One fixed baseline, as in Fossil | 296,509 | 2.3 GB | Grows until it is the tree. Building one takes 9 ms |
| A full manifest at every 40th link | 46,608 | 8.0 GB | The median is fine; under 2% of pushes are nearly all of the bytes |
| Skip list, level from a hash, 1 in 8 | 1,293 | 7.5 MB | The starting design. Reaches the limit of 64 |
| Size tiers, budget from a hash | 977 | 11.9 MB | Chosen. Longest chain 54 |

The skip list wastes bytes because a high level can come right after another, and rewrites a link that has just been written.
It also has to store or recompute each link's level, and a manifest from another client has none. The tiered rule looks only
at entry counts. A collapse is *due* when it joins links of similar size that fill two thirds of the room above the links that
stay. The hash then draws a budget with P(budget ≥ x) proportional to 1/x, and the longest due collapse within it is written.
For any parent, the expected cost of a child is therefore a small multiple of its own change, which is what prevents the burst.

## Tuning

I tuned on a throwaway model of entry counts: one branch, 5 Zipf-distributed files a commit. Entries written per entry
changed, and mean chain length:

| Setting | 1,000 commits | 40,000 commits |
|---|---|---|
| First guess: imbalance 4, budget scale 8 | 2.16, 36 | 3.65, 50 |
| Imbalance 8 alone | 2.17, 31 | 2.84, 35 |
| Scale 16 alone | 2.08, 29 | 3.27, 46 |
| Both (chosen) | 2.18, 25 | 2.89, 32 |
| Fill 85% of the room, not two thirds | 2.56, 49 | 4.14, 55 |
| No hash: collapse as soon as it is due | 2.06, 24 | 2.67, 29 |
| Imbalance 2 | 2.31, 43 | 22.5, 62 |

- Protection from bursts costs about 8%.
- I expected that using more of the depth would save bytes, as the binomial bound says. It costs bytes, because the random delay
  then pushes small collapses against the limit.
- The last row showed a trap. A chain of uneven links can fill up with no collapse ever due; then every commit rewrites a top link
  that keeps growing (650 entries per entry, on uniformly chosen files). Now, at the limit, the balance test is waived and the
  budget scales with the cost that is forced anyway. That alone took the 650 to 10.

## Merges

A merge takes the parent with the shorter diff. Computing both diffs in full made the mean manifest take 4.5 ms to build, since
the other one is thousands of files. Now both are tried with a limit of 64 changes, then 512, and so on. With the lookup filter
(merges.md) the mean is 0.10 ms.

## A path's history

A skip delta keeps the paths that changed and changed back, and says so with the header `skip`. A path without an entry then did
not change anywhere on the way, and `log -- PATH` jumps to the baseline. This replaced a planned index of paths in the store. The
header is needed because another client's baseline need not be an ancestor. A full manifest cannot be jumped over, so the cost
for a path that never changes is still linear, with a small slope: 1.4 ms at 100,000 commits and 46 ms at a million. An index
would be the fix if that ever matters.
