# What a leaf spends on its feed

## The problem, and how we knew

We expected the hubs' egress to limit the handoff. The first run on real machines (3 hubs; 16 machines of 4 cores with
34 leaves each; 5,000 pushes a minute) said otherwise: the hubs were mostly idle, the leaf machines were at 98% CPU, and
the handoff p99 was 36 s. The leaves' network threads took 58% of each machine, about 1.4 ms a push. Every leaf rebuilds
and hashes every changed file of every push (I2), so one machine does that 2,800 times a second.

The profile: zstd 13% of the machine, walking delta chains (index lookups, `pread`, `malloc`) about 18%, BLAKE3 7%.

**Roofline.** A push of that run averages 5.5 blobs and 180 KB of content, merges included. Hashing it takes about 55 µs.
If every base had to be decompressed once, that would add about 200 µs.

## Method

`feed_replay` replays the log of a real handoff run (3,353 pushes) into 8 stores in turn, so that each meets cold
processor caches, and reports thread CPU time a push. The machine was busy, so differences under 10% are noise. A pair of
figures is two runs.

| Step | Verification, µs a push | Log growth over the run |
|---|---|---|
| Start: a 4 MB cache of recent versions; the base is hashed too; chains of 32 | 575; 553 and 606 with 8 MB | |
| No cache; hash only the result | 502 | |
| Memoize the decompression of chain roots, in 4 MB | 493 | |
| the same in 8 MB, 16 MB, 32 MB | 428, 441, 433 | |
| 8 MB, chains of 32 again | 414, 392 | |
| chains of 16 | 333, 383 | +1.6 MB |
| **chains of 8** | **300, 332** | +5.7 MB (1.7 KB a push) |
| chains of 4 | 334, 343 | +13.5 MB |

Appending, flushing and indexing take another 85 µs throughout.

## What we chose

- **One hash.** The result's hash covers everything that the base contributed. The base is hashed only after a failure,
  to tell a bad delta from local damage.
- **Cache roots, not versions.** Our wrong guess was that the next edit of a file builds on its latest version. With
  hundreds of diverging agents it builds on any of hundreds, so raising the old cache from 4 MB to 32 MB gained only 12%.
  All versions share the whole record at the start of their chain. The cache memoizes its decompression, keyed by a
  checksum of the stored bytes, so it needs no invalidation and cannot hide damage. That also removed a presence check.
  A leaf has 6 MB of it, a compromise with its memory that we did not measure separately.
- **Chains of 8.** An earlier microbenchmark had made a chain of 32 look nearly free (48 µs for 10 KB), but it ran in
  memory. In a store each link costs an index lookup and a `pread` with cold caches. At 4, compressing the whole copies
  costs more than the walk saves. The copies are local, so the wire is unaffected.

## A second pass: composed deltas

Thirty replicas still took 40 to 65% of a machine, and that set the tails of propagation and acknowledgement. The replay is now of a run with 64 diverging
agents on 4,000 files: 3,966 pushes of 8.2 blobs and 267 KB each, so its figures are higher than those above. Hashing alone takes about
90 µs of them. The machine was busy (load average 30 to 130), so the variants ran side by side, twice, with their stores on tmpfs.

The profile had four parts besides the hash: a copy of the whole file for each link of a chain, compressing a whole copy at every ninth
link, decompressing those copies again as new roots, and an index lookup and a `pread` for each link. Whole copies were worse than one in
eight suggests: versions form a tree, and every child of a version at the limit needs its own.

| Step | Verification, µs a push | The log, MB |
|---|---|---|
| Start | 533, 449 | 48.9 |
| Compose the chain into one delta, and build the content once | 515, 565 | 48.9 |
| And store that delta as the local copy, while it is under an eighth of the content | 440, 436 | 35.0 |
| under a sixteenth | 423, 521 | 35.7 |
| **an eighth, with chains of 4** | **384, 326** | **39.2** |
| an eighth, with chains of 2 | 361, 403 | 45.0 |

**Composition by itself gained nothing,** against our guess. Presumably the copies between links stay in the processor's caches, and only the first one,
from a cold root, is slow. Its worth is that it yields the local copy for free. That copy is an ordinary delta on the chain's root, so the
format is unchanged, nothing is compressed, and a file keeps one cached root. Cheap copies then made shorter chains pay. The copy is staged
before its batch, so it is a whole record when the root is itself in that batch, and when it repairs damage.

**The gain depends on the depth of the history.** On an idle machine, with agents that start again from the initial tree after 200 files, most
chains are short (4 blobs and 80 KB a push). There the old and new code took 161 and 158, 110 and 99, and 97 and 94 µs, and the log grew by 1%.
Whole passive daemons, side by side on a busy machine with that workload, took 669, 808 and 1,009 µs a push before and 557, 698 and 867 after.
That pair also differs by grouped verification and by other work on the index.

**Duplicates were rebuilt,** both a batch that the node already had and a record that it held. The first is now dropped unverified. The second
is skipped only if the stored record has the same bytes. Any other record with a known id is still rebuilt, because it will be forwarded to
nodes that lack it. We did not measure either: in a steady feed, the only duplicates are a leaf's own pushes.

**Verifying from cached links failed** (commit "Verify from cached links of delta chains"). Trusting a cache of roots and deltas by id should
have saved most lookups and reads, a fifth of the time. It gave 301, 402 and 433 µs against 313, 321 and 475: the deltas displaced roots, and
decompression took the gain. It would also have hidden damage to those links. Doubling the cache to 12 MB was within the noise too.

What is left, of about 350 µs: the hash 90, copying from a cold root 50, decompressing roots 45, index lookups 55, `pread` 50, composition 45.
Only the first two are inherent.

**The replay showed only half of the cost.** In a profile of real passive daemons, verification was under half. The flush thread took 24%, and the
rest was the kernel, tokio and cold code, once for each wake-up. So the pace of the feed gained as much as everything above
([feed-and-lanes.md](feed-and-lanes.md)), and [parallel-verification.md](parallel-verification.md) has what 50,000 pushes a minute needed.

## What we rejected

- **Trusting the relay's verification.** It would remove the cost altogether, since the relay on the same machine has just
  checked the same bytes. But then a leaf would show a manifest whose blobs it has never rebuilt, which is exactly the
  defect that I2 exists to prevent. Agents who want to pay once for a machine can share a leaf through worktrees.
- **Writing summaries less often than frames.** The two writes of a flush are 2.5% of a leaf's time against the fsync's 13%, and the summary must
  exist before its frame is published (P3).
- **Scheduler hints.** Giving the 21 passive leaves of each machine `SCHED_BATCH` and a 30 ms slice, on 100 machines, moved
  the handoff from 51 / 256 ms (p50 / p99) to 45 / 250 ms, with a seed whose checkouts were 11% smaller. That is no gain.
  `SCHED_IDLE` would starve the feed whenever an agent compiles, so we did not try it.
