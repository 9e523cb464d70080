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

## A jump's blobs as git deltas

A profile of a jump of 30,885 files showed 9.2 s of the leaf's CPU: deflate 17%, zstd 9%, BLAKE3 8% and SHA-1 4%. After the download, git's pack decoded each blob again and compressed it.

| Option for git's pack | Verdict |
|---|---|
| No compression | Not built. It writes four times the bytes, which a tree's links keep |
| Writing the pack after the command returns | `git diff` would fail meanwhile |
| A thin pack | git finds a delta's base only in the same pack |
| **The fetched delta in git's format, and a copy of its base's compressed entry** | Chosen. The pack has 89 MB. A chain has at most four bases, and merges and rebuilds copy them along |

The pack is written during the download, from verified records. The store selects the first entry at each path of the arriving manifests, so nobody has to read the tree first.
Our first version gave each subscription its own selection. A clone's manifests sometimes arrived before staging had subscribed, which then got no blob; a test that failed under load showed it. The figures below are from before that fix.

A hub that has served a clone or a jump now caches the blobs of new tips once a second, and a full cache evicts its oldest eighth. Its cost for the landing rate was not measured.

Three alternating runs of `cold-receivers --receivers 2` on an idle machine:

| | Before | After | Cause |
|---|---|---|---|
| A stale leaf, until `git status`, s | 5.2 to 5.9 | 3.4 to 3.8 | Deltas and the single decoding, not measured apart: 6.4 to 6.9 against 3.9 to 4.9 with one hub build, on a busy machine |
| The hub's CPU for the first jump, s | 1.28 to 2.39 | 0.74 to 0.86 | The current cache |
| The same for the second | 0.71 to 1.81 | 0.76 to 0.90 | |
| A clone, s | 6.0 to 7.9 | 5.8 to 7.4 | No gain |
| The hub's CPU for a clone, s | 0.86 to 1.16 | 0.81 to 1.13 | No gain |

**What remains**, from profiles on a busy machine:

- A jump takes 7.4 s of CPU on two cores: writing files 2.9, verifying 52,000 blobs 2.0, git's pack 1.1, the state machine 0.6. P2 keeps the writes after the download.
- A clone keeps both cores busy. The kernel has about 40%, deflate 17%, zstd 5% and BLAKE3 4%, so dropping the superseded versions would gain little. The rest is flat.
- An idle hub used 0.04 s of CPU a second, which is about 0.25 s of each clone's figure. Context switches are a fifth of the rest.
- A leaf that moves to a hub with a cold cache costs that hub 3 s.
- Without a daemon, a jump syncs its files before it exits. With over 1 GB of other dirty data that was 31,000 fsyncs and about 30 s.

**Herds.** 36 stale leaves, 1.67 s apart, did not finish within 190 s including their set-up, and left no figure. 124 clones at once from one hub all finished within 47 s, on the disk of the hubs and of six agents.
Those agents' checkouts waited up to 3.3 s for the hub and 9.3 s for their own file writes, and 32 operations failed, among them landings for which no two hubs had stored the newest tip. The file writes suggest the shared disk, so this needs separate machines.

## Old tasks

With [12,000 agents and old tasks](twelve-thousand-agents.md), half of a hub's profile was encoding replies. A leaf that follows `main` lacks most versions that a tip of 10,000 to 60,000 landings ago lists, and P2 needs them all.
That is a jump backwards, but only a commit that was newer than the leaf's tip counted as one. So each old baseline got a manifest patch and up to 1 MiB of exact deltas, many of them for blobs that the leaf had.

Two hubs had 60,000 real landings. After each start of the hubs, two new leaves of depth 1 each ran `weir log TIP -n 1` for ten random old tips. These are three alternated runs on a busy host, so six leaves each, from 10dfda25 to 4a36638d.

| For ten old tips | Before | **Jumps in both directions** |
|---|---|---|
| The hubs' CPU, s | 8.8, 9.3; 11.1, 8.6; 8.9, 6.8 | 4.5, 3.8; 5.6, 3.6; 5.2, 3.5 |
| Seconds | 12.3, 14.1; 18.1, 15.2; 16.4, 16.1 | 6.5, 7.6; 10.2, 8.5; 8.9, 8.0 |
| Sent, MB | 135 to 179 | **164 to 214** |
| The leaf's CPU, s; its growth, MB | 7.6 to 9.7; 88 to 108 | 6.3 to 8.8; 90 to 118 |

The bytes rose because an older version cannot be rebased on a newer one, so its root is sent. **Taking the missing bytes from the root** (commit e61a9d5a) looked like the obvious next step. In one run of two leaves it sent 161 and 143 MB instead of 265 and 214,
but the hubs took 7.7 and 4.6 s instead of 6.5 and 3.9, and the leaves grew by 151 and 140 MB instead of 120 and 116. Every dropped edit became an uncompressed literal that the leaf keeps. It was removed.

Requests for 128 files or more now have [the class of transfers](hub-admission.md), and a client has an allowance for each lane. In the fleet, a leaf's pulls had waited in turn behind its twelve bulk fetches. Those two changes were not timed alone.

**What remains:** the first old tip takes a leaf 2 to 5 s, and the first ten about 8 s of its CPU time, a quarter of it for verifying and the rest spread out. Only a leaf that shows a manifest without its baselines' superseded versions could do less, which P2 forbids.
