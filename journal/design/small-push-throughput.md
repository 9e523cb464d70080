# The throughput of small pushes

The target is 16,000 pushes a second from 512 agents on three hubs with 12 cores, at a p99 of 100 ms. The first run reached
11,158, on a busy machine. On a quiet one an earlier commit had a p99 of 115 to 131 ms at that rate, and saturated at 19,000 to 20,000.
[docs/performance/small-pushes.md](../../docs/performance/small-pushes.md) has the current figures. There were two rounds of work; the second starts at
[The state machine's 50 µs](#the-state-machines-50-µs).

## The roofline

A push is 11.8 KB, and every hub stores every push, so nothing divides by three except the clients' TLS.

| Resource | Cost of a push | Capacity | Limit, pushes a second |
|---|---|---|---|
| The disk, which the hubs share | 35 KB of log, 38 to 39 KB with summaries and index | 0.87 to 1.1 GB/s from three files with fdatasync | 22,000 to 29,000 |
| The busiest hub's state machine | 40 to 55 µs | One core | 18,000 to 25,000 |
| All cores | 340 to 480 µs over three hubs | 12 | 25,000 to 35,000 |

The estimate before any code was 70 µs on each hub, or 57,000 a second. It left out the kernel, which is 37% of the profile, and the
allocator and copies, 17%. BLAKE3 is 7% and AES 2%.

The agents add a fourth limit. Each has one push in flight and Poisson arrivals, and the busiest hub has 279 of them. At 16,000 a
second an agent pushes every 32 ms, so it is a queue of its own: with acknowledgements that take 20 ms it is busy 63% of the time,
and the p99 from the scheduled start passes 100 ms. **The target is really an acknowledgement in about 15 ms at 16,000 a second.**

## What was wrong

The profile was flat, with no function above 9%, and the hubs used 6 of their 12 cores at saturation. The stage timers explained it.
On the busiest hub a push cost 46 µs of state machine and 49 µs of flush, and the rate was 13,000 a second, or 77 µs a push:
the flush plus half of the state machine. **Those two ran in series.** `finish_flush` indexed a frame and ran the gate, and only the
poll after that started the next flush.

## Each change by itself

The machine was shared, and the same binary gave 6,640 and 13,051 a second within two minutes. So the variants were switches in one
binary, run in rotation, and each figure has its load average (of 32 cores) in parentheses. Counts such as page faults can be trusted;
differences in rate under 20% cannot.

Saturation, in pushes a second, with 80,000 pushes offered in 2 s:

| Variant | First round | Second round | Other effect | Kept |
|---|---|---|---|---|
| None | 13,051 (28) | 6,640 (69) | 280,000 page faults on the busiest hub | |
| **Overlap:** start the next flush, then publish the last frame | 16,998 (27) | 9,949 (65) | | Yes |
| **Keep the frame buffer** up to 8 MiB, not 2 | 8,378 (60) | 13,502 (57) | 105,000 to 163,000 page faults | Yes |
| The state machine on its own thread | 8,309 (50) | 12,376 (61) | | No |
| Evict the log from the page cache after each flush | 8,397 (61) | 15,754 (55) | | No |
| glibc's default thresholds | 8,624 (64) | 13,337 (48) | 60,000 page faults, and 30 to 60 MB more RSS | No |
| All five | 9,843 (65) | 23,229 (41) | About 20% less CPU | |

With the first two in place, for 4 s at each rate:

| Variant | p50 and p99 at 16,000, ms | Reached of 18,000 | Again | Kept |
|---|---|---|---|---|
| Without those two | 1,963 and 3,353 (42) | | | |
| Nothing more | 107 and 837 (42) | 7,813 (57) | 13,541 (44) | |
| **Poll again at once** | 12 and 77 (38) | 15,111 (53) | 15,632 (42) | Yes |
| Own thread | 11 and 62 (37) | 15,391 (48) | 14,953 (42) | No |
| Eviction | 11 and 64 (34) | | | No |
| Eviction, and poll again | | 13,198 (46) | 13,611 (43) | No |

**Overlap.** `finish_flush` is now `complete_flush`, which moves the log's tail, and `publish_frame`. If entries are staged when a
flush returns, a hub starts the next one first. A frame is still written only after the previous fsync has returned, which recovery
relies on, so two fsyncs in flight were not tried. With nothing staged, as at 83 a second, the frame is published at once as before.

**Poll again.** Overlap moved the publication to the next poll, and the driver yielded before that poll. The yield ran the connection
tasks that the previous poll had woken, and then took up to 512 new events, all ahead of the acknowledgements. A thread of its own cures
the same delay, but took 4 to 8% more CPU, adds a thread switch to every message at low load, and must be stopped before the
runtime is. It is the commit "Try the state machine on a thread of its own".

**Eviction** was the wrong guess. `init_pages_in_batches` was the top symbol, at 8%: the virtual machine returns free memory to its
host, so a growing page cache faults there. In isolation, 2 MB writes ran at 483 MB/s buffered and 1,031 MB/s with `O_DIRECT`. But
once flushes overlap, the flush thread is no longer the limit, and frames are small enough (869 against 958 MB/s at 256 KB). Eviction
would also send every read of a recent blob to the disk, and so would `O_DIRECT`, which was not built. It is the commit "Try evicting
the log from the page cache after each flush".

**The allocator.** The hub's thresholds are there for the deferred set's target of 256 MB. Most of the page faults that they caused were the frame buffer's.

**Certificates.** The first profile had 12% in `bn_mul_mont_nohw`. It was the agents connecting: rcgen generates P-384 keys by
default, for which ring has no assembly. They are P-256 now. That does nothing for throughput, but a failover brings hundreds of handshakes at once.

## Together, on a quieter machine

At load averages of 7 to 23, the old and the new binary in turn:

| | Before | After |
|---|---|---|
| Saturation, pushes a second | 13,935, 10,952, 11,798 | 17,757, 16,848, 15,639 |
| p99 at 16,000, ms | 4,927, 1,857, 4,634 | 1,108, 46, 211 |

The old binary was built without link-time optimization, but so was the first row below, which is the new code. That is a gain of about 40%, and
**The target is still missed in two runs of three.** I had expected a quiet machine to close the gap, because of the 23,229 above. It did not: a run at load
60 had a p99 of 50 ms and one at load 17 had 515, so the guest's load average does not explain the spread, and I did not find what does.

The rejected variants again, at saturation and load 10 to 12:

| Variant | Pushes a second | State machine, µs a push | Flush, µs a push |
|---|---|---|---|
| As kept | 17,942, 17,161, 18,371 | 49 to 52 | 31 to 35 |
| With eviction | 17,989, 17,485, 18,982 | 49 to 53 | 28 to 32 |
| With eviction, glibc's defaults, and its own thread in place of the second poll | 19,647, 19,227, 19,763 | 47 to 50 | 28 to 29 |

So eviction is worth 0 to 3%. The thread and the allocator together are worth 4 to 10%, which the busy machine had hidden. They were not
measured apart, and the allocator's defaults would miss the deferred set's 256 MB.

## What the first round left

The state machine is the limit, with the disk close behind. Of its time, 55% is publishing: cache misses in the memtable (a push
has 6.5 artifacts), the gate, and the head and timeline entries. A quarter is in libc, mostly freeing what other threads allocated.
The first things to try are the thread by itself, and an allocator with cheap frees across threads: preloading mimalloc took 11% off the state
machine's time in one trial, but its effect on the memory of the deferred set and of an idle leaf is unmeasured. Computing the index entries on the flush thread would take a third off it, at a guess, and the shared disk would then be the limit.

## Two faults that the work exposed

Each change of timing sent the simulator's known seeds along new paths. Both faults were older.

- A hub that had made up for a lost log frame found the same gap at every start, until its next checkpoint, and each time waited for
  every peer, even a dead one. It now checkpoints when such a recovery ends.
- A scoped leaf sends a commit to its hub before its own fsync. With a full disk, the commit got children on the hub, the leaf listed the
  heads, and only then did the commit become visible locally. Nothing connected it to its descendants, so it stayed a head. The leaf now treats its
  own invisible commits like any manifest that was incomplete during a listing.

## The state machine's 50 µs

These changes were measured on virtual machines that ran nothing else, although their hosts did. The first finding was that **the unchanged binary saturates at 22,000 to 25,000
a second there** (once at 17,000, as a machine's first run). Much of the miss above was the other work on the machine, which I had ruled out.

The plan was to publish frames on another thread. I dropped it after the first profile: the state machine, the 12 cores and the disk were all
within 30% of each other, so moving work between threads would only reach the next limit, and removing work helps the leaves too. It would also
have let the state machine see a half-published frame, an interleaving that the simulator, whose jobs are atomic, cannot produce.

| Change | What it removes |
|---|---|
| Memtable entries in order of insertion, and the timeline as an array | A table of 72-byte slots, up to 37 MB, that every lookup entered at random; a B-tree for keys that count up |
| Filters probed for a whole frame, run by run, after a pass of plain loads | Cache misses in series. [index.md](store-index.md) records that overlapping them across runs had not helped |
| No gate lock when a push is prepared | Connection threads asleep for as long as a frame's promotion |
| Ids compared and hashed as numbers | Calls of `memcmp` and of the slice hasher |
| Interpolation search in runs | Most probes of two binary searches |
| A parent that is also the baseline, or the previous manifest's parent, looked up once | One to three lookups for each manifest |
| The state machine on its own thread | Moves between cores, and woken connection tasks that queue behind it |
| Four connection threads, not eight | Wake-ups: three hubs had 27 busy threads on 12 cores |

Each by itself: the final code with one change taken out, at saturation for 1.5 s, in three rounds of random order. The host was contended in the first round, which spans
30 to 49 µs and says nothing.

| Without | State machine, µs a push | Thousands a second | Gain, from the last two rounds |
|---|---|---|---|
| Nothing | 38.2, 35.0, 33.1 | 24.2, 26.4, 27.4 | |
| The gate lock's removal | 48.0, 44.9, 36.8 | 19.5, 21.4, 25.5 | 8 to 24% |
| Own thread | 44.0, 35.5, 36.5 | 20.8, 25.3, 24.9 | 4 to 10% |
| The memtable's order | 30.5, 36.4, 36.1 | 28.8, 25.2, 25.5 | 5 to 8% |
| Filters by frame | 30.6, 36.1, 36.3 | 28.4, 25.5, 25.2 | 4 to 9% |
| Ids as numbers | 49.4, 35.9, 34.6 | 19.0, 25.6, 27.0 | 2 to 3%: within noise |
| Interpolation | 36.1, 34.7, 34.0 | 25.2, 25.9, 26.6 | 2 to 3%: within noise |
| Four threads | 30.3, 34.2, 33.7 | 29.5, 26.0, 26.6 | 2 to 3%: within noise |
| The shared parent | 42.9, 34.8, 33.9 | 21.4, 26.5, 27.0 | None |

The largest gain was the smallest change, one line that I had made in passing: a thread that sleeps on a lock does not show in a CPU profile.

Together, in the one uncontended pair, saturation rose from 23,983 to 29,116 a second (the old binary's warm-up run reached 26,304), and the state machine fell from 38.5 to 31.2 µs a push.
**That is not margin enough for a contended host**: with 49 s of CPU wait in a 75 s series the new binary saturated at 19,902, and its p99 at 16,000 was 831 ms. It was not run again.
Below saturation it also uses 5 to 12% more CPU than the old one (451 to 460 µs a push at 16,000, against 401 to 437), probably for the extra thread's wake-ups.

Interpolation and the shared parent were meant for arrivals beside a large deferred set, where the profile of a promotion was mostly searches of runs. With 200,000 deferred manifests and a million other blobs, in thousands of blobs a second:

| | Blobs that nothing waits for | Blobs that promote manifests |
|---|---|---|
| The previous release | 436, 467, 366 | 183, 189, 129 |
| The final code, alternately | 511, 541, 418 | 172, 159, 133 |
| Without interpolation, later | 569, 527, 510 | 176, 187, 157 |
| Without the shared parent, later | 493, 487, 376 | 156, 153, 119 |

Plain arrivals gained 15%. **Promotion gained nothing**, and no figure shows that interpolation helps. Its profile moved to cache misses in the gate's watchers (11%) and ordered maps (7%), and to
the tree of 200,000 heads with its key comparisons (13%). Prefetching the watchers for a whole frame is the next thing to try.

Interpolation was measured once more, alternately on a busy machine, and then removed by the commit "Remove the interpolation search from index runs".

| | Interpolation | Binary search |
|---|---|---|
| A lookup of a present id among 10 million, µs of thread CPU time | 2.8, 2.3, 2.3, 2.8 | 2.8, 2.6, 2.6, 2.6 |
| The same for 1,000 ids in rotation | 0.87, 2.1, 0.75, 0.72 | 0.79, 0.84, 0.88, 1.0 |
| Blobs that promote manifests, µs of hub CPU time: median (range) of 11 | 17.8 (15.0 to 24.3) | 19.3 (13.7 to 23.4) |

The first three pairs of the last row all favoured interpolation, by up to 20%, and nearly kept it. Six of the next eight favoured the binary search. A lookup
differs by under 0.3 µs at the median, so any gain is a few percent of a promotion, which no run here can resolve.

### What lost

Saturation in thousands a second, 2 s of load, in rotation. Each row adds to "glibc" or to the row that it names. The switches are in the commit
"Try mimalloc, direct writes and early writeback on a hub".

| Variant | First machine | Second machine | RSS with the deferred set, MB | Kept |
|---|---|---|---|---|
| The previous release | 23.1, 24.8 | 17.1, 24.5, 22.4 | 187 to 197 | |
| glibc, with the index changes (the first three on the first machine) | 25.4, 23.3 | 27.2, 24.6, 22.4 | 202 | |
| Four connection threads | | 26.0, 24.2, 25.5 | | |
| **Four, and own thread** | | 28.4, 24.7, 26.3 | | Yes |
| mimalloc below 1 MiB | 26.2, 26.9 | | **276** | |
| The same and own thread | 28.2, 28.8 | | | |
| The same with four connection threads | 31.4, 30.2 | | | |
| mimalloc for every size | 27.8, 30.3 | | **359** | |
| mimalloc below 1 MiB, no huge pages | | 25.3, 25.0, 25.7 | 198 | |
| The same with four connection threads | | 27.7, 26.5, 26.5 | | |
| The same and own thread | | 29.8, 26.4, 28.8 | | |
| mimalloc for every size, no huge pages, four threads | | 30.2, 27.0, 27.2 | **342** | |
| mimalloc, own thread, and `sync_file_range` after each 128 KiB | 27.3, 28.7 | | | |
| mimalloc, own thread, and `O_DIRECT` for a frame's aligned middle | 23.7, 24.4 | | | |
| mimalloc and own thread, on tmpfs | 34.1 | | | |

**mimalloc** is worth about 7% in the one form that meets the deferred set's 256 MB. It was enabled only in hubs, by a global allocator that chooses at run time. An idle leaf's RSS still
rose from 11.5 to 12.3 MB in one sample (14.0 while the allocator was inlined, which added 1.3 MB of code), and its target of 16 MB has no margin. Blobs that promote manifests fell from
171,000 and 179,000 a second to 162,000 and 142,000. That, and an unsafe allocator of our own, is too much for 7% above a target that is met.

**Own thread** won 7 of 8 pairs, by 6% on average. The first round had rejected it because the runtime could stop under it. The thread now has its own timers, and is cancelled with
the task that waits for it.

**Direct writes.** Three writers with `fdatasync` reached 641 MB/s buffered and 1,363 MB/s direct at 256 KiB, and 1,313 and 2,283 at 2 MiB, so I expected a gain. The trial lost 16%. Frames are
not aligned, so it wrote their ends through the page cache, which makes two writes in series, and it copied each frame once more. A single padded write should do better, and tmpfs bounds its gain at about 20%.
It was not built: a promotion reads each manifest on the state machine's thread, and delta bases and slow subscribers read recent frames, all of which would go to the device.

## Three milliseconds at 83 a second

The roofline said 0.4 ms and the benchmark 3.0. Half of the difference was the benchmark: tokio's timer rounds up to a millisecond, and so does its `epoll` timeout, while the generator allowed for
half of one. Latency runs from the scheduled start, so that counted against the hub. With a `timerfd` for each agent, the unchanged hub has a p50 of 1.7 ms. The rest, on that machine:

| Part | ms |
|---|---|
| The second of three simultaneous writes of 11.8 KB with `fdatasync`, from a script, every 12 ms (one alone: 0.50) | 0.65 |
| The rest of the hub's own time to acknowledge, 1.17 on average: four messages and four thread switches, on cores that were idle | 0.5 |
| The agent's timer, building its commit, two more messages, and verification | 0.55 |

The roofline assumed a disk and cores that are kept busy by a loop. Waking an idle virtual core costs about 30 µs, and a write to a socket took 41 µs on average. Only spinning would remove that, which a hub that shares a machine should not do.

## 0.2.0 against 0.1.0

The runs of [small-pushes.md](../../docs/performance/small-pushes.md) alternated with 0.1.0, under the same load generator. Each cell has three runs in order.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Time that the cores waited for the host, in each 75 s series, s | 0.3, 36, 49 | 0.3, 21, 6 |
| p99 at 83 a second, ms | 2.5, 2.3, 3.0 | 2.5, 2.5, 2.4 |
| At 16,000 | 18, 29, 831 | 399, 38, 44 |
| At 16,000 on one branch | 32, 212, 529 | 38, 24, 80 |
| At 22,000 | 36, 1,347, 1,217 | 87, 1,133, 412 |
| Saturation with a branch for each agent, pushes a second | 29,116, 23,296, 19,902 | 23,983, 18,620, 21,311 |
| With one branch for all | 27,567, 23,803, 22,941 | 24,830, 19,895, 20,622 |

## 0.3.0 against 0.2.0

0.3.0 removed the interpolation search, moved verification to a shared parallel map, and made a hub note each batch that it sends to a peer. On an idle machine its p99 at
16,000 a second was 4 to 10 ms higher in each of three pairs. The new build always ran second, so a drift of the host would look the same.

0.3.0 was alternated with 0.2.0 on one otherwise idle virtual machine with 32 AMD EPYC cores, built
without LTO, with random seeds. No push failed, and every checkout was correct. Times are in ms, for three runs each.

| `weir-bench` | | 0.2.0 | 0.3.0 |
|---|---|---|---|
| `handoff --files 10000 --hubs 12 --leaves 100 --agents 24 --rate 5000 --duration 20` | p50 | 44, 31, 33 | 36, 37, 32 |
| | p99 | 144, 73, 85 | 131, 142, 75 |
| `small-push --hub-cores 12 --rates 16000 --duration 6` | p50 | 7.3, 8.8, 7.6 | 7.6, 9.3, 11.1 |
| | p99 | 21, 28, 27 | 26, 32, 37 |

Six more pairs on a busy machine, with equal seeds and `--rates 16000,45000 --duration 3`:

| | 0.2.0 | 0.3.0 |
|---|---|---|
| p50 at 16,000 a second, ms | 319, 10.4, 10.3, 10.7, 9.6, 12.4 | 11.5, 10.6, 8.3, 11.9, 9.8, 10.7 |
| p99, ms | 1,537, 164, 43, 44, 39, 50 | 57, 38, 31, 58, 38, 43 |
| Saturation, thousands a second | 14.0, 17.3, 17.2, 17.0, 16.8, 17.0 | 17.7, 17.0, 17.2, 15.8, 17.0, 15.5 |

These show no difference, but they could not show one of a few percent. If there is a cost, we have not found which change has it.

## Winning back the cost of protected branches and `pushed_by`

On a quiet machine, `small-push --hub-cores 12 --rates 16000,32000 --duration 4` saturated at 27,400 to 28,100 a second, against 28,300 to 28,700 for 0.3.0. Polling
consensus and branches is 1.2 to 3.5% of the state machine's thread, and `pushed_by` added an index entry for each manifest. The aim was to take 5% off that thread. In its profile,
the memtable's hash tables were about 17%, the allocator 13% and `memmove` 8%.

**Three small changes took 2.4 to 5.1% off it, which is short of the aim.** The machine was busy (load averages of 40 to 140 on 32 cores), and in sequential runs one binary took
37 to 64 µs a push. So the two builds, both without LTO, ran at the same time on the same 12 cores, on tmpfs, with `--rates 32000 --duration 2`. No push failed. They were not compared
on a quiet machine, nor with 0.3.0.

| Three simultaneous pairs | Before | After |
|---|---|---|
| Pushes a second | 11,081, 8,310, 8,316 | 11,413, 8,616, 8,652 |
| The state machine's thread, µs a push on each hub, from `perf` | 54.8, 72.8, 72.1 | 52.2, 69.1, 70.4 |
| Of that: B-trees and `memcmp` | 7.1, 9.7, 9.1 | 5.5, 7.4, 7.4 |
| Hash tables and `publish_frame` | 10.2, 13.0, 13.1 | 10.3, 13.8, 14.8 |
| The allocator | 7.2, 10.0, 10.1 | 6.4, 9.0, 9.1 |
| `memmove` | 3.9, 5.4, 5.4 | 4.0, 5.0, 5.2 |
| Runs and their filters, unchanged | 1.0, 1.6, 1.7 | 1.2, 1.5, 1.4 |
| The kernel | 6.9, 8.5, 8.7 | 6.6, 8.0, 8.2 |
| All other code, as a control | 18.4, 24.6, 24.0 | 18.2, 24.4, 24.3 |

No change was timed by itself. Each gain below is read from the symbols that the change affects.

| Change | Gain, µs a push | Kept |
|---|---|---|
| The memtable's `Scope` table is hashed. `pushed_by` had made it a B-tree with a random key for every manifest, which only a checkpoint reads in order | 1.5, 1.5, 0.0: B-trees less hash tables | Yes |
| The buffer of outgoing batches is allocated once, instead of doubling from empty | −0.1, 0.4, 0.2 in `memmove`, which is within noise, and part of the next row | Yes |
| Head keys and concatenated record lists are allocated once | 0.8, 1.0, 1.0 in the allocator, shared with both rows above | Yes |
| A Bloom filter probe without an early exit | −0.1 to 0.3 in six earlier pairs. Unchanged code varies as much | No |
| A pass over a frame's keys that prefetches the memtable's slots | None visible: hash tables took 11.4, 11.1 and 10.2 against 10.8, in shorter pairs that also had the hashed `Scope` table | No |

The last two are the commits "Probe a Bloom filter without branches" and "Prefetch the memtable's slots for a whole frame".

The wrong guess was that the doubling buffer caused much of `memmove`. `perf` could not unwind through libc, so the callers are still unknown. The likely ones are the two copies of
each body that remain on this thread, in `VerifiedRecords::concatenate` and `EncodedBatches::encode`. Removing them is the next thing to try.

## Protocol 2 against 0.3.0

`weir-bench small-push --seed 77 --hub-cores 12 --rates 83,16000,32000 --duration 4`, alternated three times on 32 otherwise idle cores:

| Measure | 0.3.0 | Protocol 2, with landings |
|---|---|---|
| p50 at 83 a second, ms | 1.94, 1.87, 1.84 | 2.00, 1.97, 2.07 |
| p99 at 83 a second, ms | 3.0, 2.6, 2.7 | 3.1, 2.9, 3.4 |
| p99 at 16,000 a second, ms | 152, 16, 21 | 18, 21, 25 |
| Acknowledged a second, of 32,000 offered | 15,920, 26,957, 25,218 | 26,288, 27,122, 23,520 |

Throughput is the same within the noise. A lone push is about 0.13 ms slower, and the ranges do not overlap.

### Finding the 0.13 ms

I guessed that polling the consensus group in every step was the cause. `perf` put all consensus, landing and tip code at 9% of the state machine's thread.
That thread used 30% more CPU in all, spread over dozens of functions that run with cold caches, so there was nothing single to remove.

A lone push passes about 13 thread switches, and three of them only hand a message to its connection's task. The driver now writes a short message itself
while no event is waiting. The task and the driver poll the same future, so a partial write needs no second code path.

| p50 at 83 pushes a second, ms | 0.3.0 | With direct writes |
|---|---|---|
| Both at once on one machine of 8 cores, 20 s each | 1.84, 1.95, 2.49, 2.85 | 1.75, 1.88, 2.49, 2.63 |
| Alternated on that machine, 4 s each | 1.80, 1.82, 2.13, 1.67 | 2.20, 1.75, 1.91, 1.71 |
| Alternated on 32 cores, as above | 1.71, 1.57, 1.46 | 1.86, 1.51, 1.50 |
| There, acknowledged a second of 32,000 offered | 16,486, 28,935, 29,463 | 26,643, 27,570, 27,483 |

At saturation the hubs' 12 cores are all busy, so the limit is their total CPU, which `perf` put 6% above 0.3.0's. The additions are the index entry for each
manifest's pusher, batch hashes, and the lookups that keep cold index pages off the state machine's thread.

| Tried | The hubs' CPU, in simultaneous runs | Kept |
|---|---|---|
| One index lock and one gate lock for 64 records | 0 and 2% less | Yes |
| Those cold-page lookups as one prefetched pass over the filters | No change | No |

With fairness and the checks for cold reads complete, three alternated runs gave a p50 of 1.77, 1.87 and 1.75 ms for a lone push, against 0.3.0's 1.82, 1.77 and 1.80.
Saturation was 24,084, 24,023 and 24,229 a second against 26,757, 26,586 and 25,729: **9% lower**, with 7% more CPU.
