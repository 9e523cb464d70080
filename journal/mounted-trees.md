# A working tree that FUSE serves

## Problem

Plain files cannot take a checkout of 4,500 files below about 135 ms on two cores, and each tree needs 0.7 GB and seconds to create. A mount that serves the manifest from the store only has to invalidate the kernel's caches. But it
defers the work to later reads, so a faster checkout alone proves nothing.

## Options

An earlier prototype outside the repository, on two cores and a pack without deltas, compared the ways to switch (ms, 4,500 files):

| Method | Time | Note |
|---|---|---|
| Decompress, hash and overwrite | 135 | The roofline of plain files |
| Hard links from a cache | 58 | An edit in place corrupts every tree |
| Reflinks | 471 | |
| overlayfs on a lower layer that changes | about 340 | Wrong: a shell inside keeps the old layers |
| FUSE: invalidate entries | 137 | |
| FUSE: `INC_EPOCH` | 15 | The next 20 reads took 560 ms |
| **FUSE: invalidate attributes only** | 29, or 11 with nothing cached | Writes were 12 times slower than on ext4 |

## Comparison on weir's store

`weir-bench working-loop mount` has a read-only prototype of the last row, on `fuser`. It runs in turn with a plain tree without a watcher, in one process on two cores, on the same store, and checks that both give the same content.
There are 60,000 files, and each checkout modifies 4,500. This is one run on a machine with a load of about 65; times are in ms, as median (maximum) of three, or one sample.

| | Plain | Mounted |
|---|---|---|
| A new tree | 2,432 | 48 |
| Checkout, for an agent that reads few files | 122 (147) | 11 (14) |
| Reading 20 of the changed files afterwards | 0.4 | 2.5 |
| The first `grep -r` of the tree | 1,046 | 5,267 |
| Checkout, for an agent that has read everything | 200 (264) | 32 (59) |
| `grep -r` after that checkout | 1,542 (2,412) | 2,557 (3,724) |

## Result

Neither wins everywhere. A receiver that reads only its task's files is done nine times sooner on a mount. One that searches the tree after each checkout is 0.85 s later, and 1.8 s later for its first search, even counting the new tree.

Plain files stay the only kind in the product. The comparison is incomplete: the prototype cannot be written to, so no build was measured, and neither were 13 agents in 8 GB, where a mount that caches only what is read should do best.
Those two would decide whether a mount is worth its failure handling.
