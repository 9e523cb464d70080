# Closed heads that cost nothing

## Problem

Every landing closes its source, so a repository gains a closed head for each task: a million in a day and a half at 500 landings a minute.
Open and closed heads shared one key range, and a query of open heads filtered out the closed ones as it scanned.

## Options

| Option | Result |
|---|---|
| Do not index closed heads | Cheapest, but `heads` lists them, P5 compares them, and a landed branch's name resolves through its closed head |
| A table of their own | Changes the run format, whose last page lists a fixed number of tables |
| **A prefix byte on their keys** | Chosen. `0xFE` is in no UTF-8 name. A list of all heads merges two scans of one snapshot |

The store could already rebuild an index of another version from the summaries. That reads all of them while the hub serves nothing, and it
drops what only the index has of frames that are lost in both files. So the first start moves the keys in memory, and the next checkpoint commits that atomically.

## Measurements

A million heads, of which 1,000 are open, and 100,000 of the closed ones on one branch. Median of 5, release build, on a busy shared machine.

| | 0.3.0 | New store | Upgraded, first attempt | Upgraded |
|---|---|---|---|---|
| That branch's open heads | 13 to 16 ms | 2 to 39 µs | 1.1 ms | under 1 µs |
| All 1,000 open heads | 95 to 152 ms | 0.2 ms | 10 ms | 0.1 ms |
| A page of 1,000 heads of both kinds | 0.13 to 0.16 ms | 0.4 to 0.5 ms | 11 ms | 0.3 ms |

I expected the upgrade to give the new store's figures, and it did not. A moved key leaves an insertion in an old run and a deletion in a new one,
and they cancel only when those runs merge, which for the largest run may be never. Closing many old branches at once has the same effect. So all
runs are now merged once they hold 262,144 such entries.

A start (30 to 36 ms with the same replay) and a checkpoint (3 ms) did not depend on the number of heads before or after. The upgrade of that store
took 1.6 s and 430 MB of anonymous memory, then 3.2 s in the background. Released stores have far fewer closed heads, since only `weir close` made them.
