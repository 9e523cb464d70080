# A leaf that is far behind, and a clone that decodes once

## The problem

A sandbox that cannot share a leaf starts from nothing or from an old image. In 0.5.0, a receiver that had been idle for an hour took 29 s for its handoff on the cluster, and some timed out.
On one machine, with 60,000 files and two cores for the leaf:

| | Wall, s | Leaf's CPU, s | Hub's CPU, s | MB | Artifacts |
|---|---|---|---|---|---|
| A jump of 15,000 landings, which changes 30,000 files | 3.2 to 3.7 | 4.9 to 5.9 | **5.4 to 5.8** | 25 | 52,000 |
| A clone, without git | 4.5 to 5.9 | 8.4 to 11.3 | 0.6 to 0.9; about 3 for its first | 211 | 138,500 |

- The hub encoded each blob for that leaf's own base: it searched up to 60 manifests for the path, decoded and hashed both versions, and ran the delta encoder. No other leaf could use the result.
- The first reply of a jump took over 50 ms, so the leaf always hedged, and another hub did the work.
- The leaf requested in the order of the manifests, so it decompressed a file's root once for each of its versions.
- A clone decompressed a root three times: to verify it, as the base of its delta, and for the checkout.

Unless a table says otherwise, the figures below are from single runs on a busy machine, and a build without LTO. Only their ratios carry over.

## The jump

Each option answers from the [cache of clones](scoped-clones.md), which has each blob as a root and one delta on that. The figures are for `weir pull` of leaves 12,000 to 21,000 landings behind.

| Option | MB sent | Hub's CPU with a cold cache; a warm one, s | Verdict |
|---|---|---|---|
| 0.5.0 | 24 | 4.2 to 6.7 in both | |
| A snapshot of the tip, as for a clone | 167 (from a clone of one root commit) | | Seven times the bytes. Not built |
| The delta on the root, and the root only on request | Under 44 (estimated) | | A new message, a second round trip, and replies that are verified in part. Not built |
| The delta on the root, with the root unless that is the leaf's version (commit "Answer a large jump from the cache of clones") | 76 | 2.3; 0.4 to 0.9 | The leaf discards most of those roots, which it has |
| **The same, rebased on the leaf's version** | 34 | 2.5; 0.5 to 1.0 | Chosen. It needs no change of the protocol, so leaves of 0.5.0 gain too |

**Rebasing.** If the leaf's version B and the new version N are both deltas on the root R, then B's copies say where each range of R lies in B. N's copies are translated through that table, and its literals stay.
That takes one pass over the instructions. It fails if N copies a byte that B has dropped, which a descendant of B cannot; the root is then sent. The result is also a delta on the version in the working tree, so the checkout still reads its base from the page cache.

**The cost** is that N repeats B's literals, and that a blob with a new root comes whole: the leaf's store grows by 27 to 44 MB instead of 14 to 34. So requests for fewer than 128 files keep the exact encoder, whose results followers share.

**The other changes** were made together with it, and not measured apart:

- The leaf requests in path order. zstd fell from 27% of 5.4 s of CPU to 18% of 3.9 s.
- The hub finds the bases of a request in one pass over each manifest's range of paths. The search had been about 12% of its profile.
- The first reply has only manifests, without patches, and a leaf that is 1,000 tips behind waits 500 ms before it hedges. Afterwards all jumps stayed on their hub.

## The clone

| Option | Leaf's CPU, s | Verdict |
|---|---|---|
| Staging reads each blob from the store | 10.7; 10.5 | |
| A cache of verified content, from which staging reads | | Creating files is slower than the download, so any bounded cache overflows. Not built |
| **Verification passes each reply's content to staging, and waits if eight replies are queued. A verified root goes into the cache of bases** | 7.4 | Chosen. What staging misses, it reads from the store at the end |

**We expected the 138,500 artifacts to be the problem.** P2 needs the superseded versions that the baselines list, but each costs only a delta and a hash: BLAKE3 is 7% of the leaf's CPU, and applying deltas 2.5%.
A manifest without a baseline every few thousand landings would save part of that, and would cost each follower 2.7 MB each time, and each hub the compression of every edited file. We did not build it.

The profile showed more waste after the download, where it delays the checkout by its whole duration:

| Work | Share of the leaf's CPU | Now |
|---|---|---|
| The gate looked up every new blob in index pages that were not cached | 6% | It remembers the blobs that arrive while much is missing |
| The search for absent references ran before the last replies were promoted, and found none | 6% | It stays suspended until then |
| The last checkpoint was older than the promotion, so the next start repeated that, as would every start from an image | 10% of a jump | A checkpoint follows it |

Our first rule remembered blobs while 64 references had a watcher. One large manifest has exactly that many until its first blob arrives, so it gained nothing; a test of the lookups showed that. The gate now starts at the first full window.
These three changes were not timed apart.

## A full cache

The cache of clones was emptied when it was full, which at 40 changed files a second we estimate at every half hour. The next jump or clone then paid the cold price. Each entry now has the period of its last use,
where a period is 12 MiB of insertions, and a full cache keeps the last three periods' entries. A read writes that number once in a period, so jobs still do not contend. No run so far has filled the cache, so the gain is not measured.

## The result

`weir-bench cold-receivers` on a quiet machine, in three runs with one seed each for both versions. The versions ran at the same time on separate cores, and changed places in the second run; they shared the disk.
The new version also has the spliced git index, and updates `.git` within every command.

| Receiver | Until `git status`, s: 0.5.0 | New | The hub's CPU, s: 0.5.0 | New |
|---|---|---|---|---|
| First stale leaf | 6.8, 7.8, 8.1 | 7.8, 7.4, 8.5 | 5.9, 5.1, 5.7 | 3.1, 2.7, 3.4 |
| Second stale leaf | 8.0, 6.9, 7.7 | 5.4, 5.9, 6.9 | 5.4, 4.3, 3.9 | 0.65, 0.70, 0.63 |
| First clone | 12.8, 10.8, 14.2 | 8.0, 6.5, 9.4 | 2.5, 1.8, 2.7 | 2.4, 1.9, 2.4 |
| Second clone | 9.7, 10.3, 9.4 | 8.8, 6.9, 10.2 | 0.80, 0.66, 0.75 | **1.26, 0.80, 1.19** |

- **A stale leaf hardly waits less.** With eight idle cores the hub was not its bottleneck. The gain is for a busy hub, which gives such work a quarter of its cores; that case was not run.
- A pull alone took 1.7 to 3.2 s on the busy machine. We have not profiled the rest, which is writing 30,000 files and packing them for git.
- **A repeated clone cost the hub more.** Its CPU is counted until the checkout returns, which now includes git's pack and takes 1.5 to 5.6 s longer, and an idle hub used about 0.04 s a second. That explains only part of it.
- A cold cache costs an index lookup, a `mincore` and a read for each record, with no single peak in the profile. Filling the cache as landings arrive would move that off the receiver's path.
- The effect of a herd of clones on other agents was not measured: the one run of `fleet overload --concurrent-clones 17` exceeded its time limit, set-up included.
