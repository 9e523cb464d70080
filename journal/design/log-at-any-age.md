# A log whose pages do not slow down with age

## Problem

Skip deltas let a path's log jump within one baseline chain. At each full manifest it read that and its parent's whole chain, and with `--first-parent` it read every
commit. With over 64 concurrent tasks a cursor was a count, so a page on another hub repeated the whole walk. A scoped leaf sorted all its ancestors for ten records.

## Options for a path

Only the last was built and timed.

| Option | Fault |
|---|---|
| An index from path to commits in the store | Every hub writes it for each entry of each push, and needs a migration |
| Filters of changed paths in each full manifest's header | About 600 KB for 60,000 files (calculated), in a manifest whose patch is otherwise 3 KB |
| Compare the path at two distant commits | It misses a change that was reverted |
| **Keep in memory the hashes of the paths that changed between two full manifests** | The first log after a start is still linear |

For `--first-parent`, a landing's skip delta now says whether its way is along first parents. Other manifests do not, so that their ids stay those of 0.3.0.

## Cursors

The pending ids of a walk do not fit a URL. So the walk undoes its latest visits until at most 64 manifests lead to all of them, and the cursor names those and the
next manifest. Any hub repeats only those visits.

## Measurements

100,000 landings on 1,000 files, through the CLI, in ms, on a machine with a load average of 60. The old code ran once and the new twice.

| | Before (`20273dc`) | After |
|---|---|---|
| An absent path, first time | 167 | 327, 367 |
| Again | 31 to 33 | 17 to 30 |
| With `--first-parent` | 891, 2,011 | 16 to 25 |
| 100 records after 200,000, on another hub | 2,167 | 22, 23 |

**I overestimated the summaries.** At this size every chain fitted the old cache of 256 MB, so they gained little, and building them doubled the first log. They are now built only
by a log that has already crossed one span unchanged; that change was not timed. At a million landings a repeated log takes 20 ms and the first 9 to 14 s.
The old code was not run at that size.
