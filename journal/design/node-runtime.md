# The runtime around the state machines

## Problem

The hub and leaf state machines do no I/O. Something must give them sockets, threads and time, under two opposite
budgets: a hub takes 16,000 pushes a second (190 MB/s to decrypt, hash and fsync), and a leaf daemon stays under 16 MB
and nearly asleep, because a hundred share a machine. Two runtimes would mean two sets of shutdown and back-pressure bugs.

## Design

One driver serves both. A task owns the state machine and applies every queued event before it polls once for
actions, so batching follows the load and no timer adds latency. Each connection's task decrypts and verifies. Flushes
have a thread of their own. A hub runs this on tokio's multi-threaded runtime and a leaf on a single-threaded one.

I considered, and did not build, a mutex around the state machine that readers call directly. It saves a task switch,
but one long promotion step would block every worker, and with them all decryption.

Queues are bounded in bytes, not messages, since a frame is anything from 9 bytes to 144 MB: 1 MiB of verified frames
for each connection, and one budget for all clients' large frames. A connection's second frame is not read until the
first has been judged, so an unauthenticated sender costs 4 KiB.

## What each choice gains by itself

`weir-bench small-push --hub-cores 12 --rates 16000,60000 --duration 1.5`: three hubs, one disk, an idle 32-core
machine. One constant changed at a time; three runs each, in rotation. The store's write path has improved since.

| Variant | Capacity, pushes/s | p99 at 16,000/s, ms |
|---|---|---|
| As built | 16,000, 21,300, 20,000 | 59, 50, 54 |
| Verify every frame on the blocking pool, not only those over 64 KiB | 12,600, 12,400, 13,500 | 542, 1,291, 572 |
| Poll after each event instead of after up to 512 | 18,500, 18,900, 19,100 | 96, 90, 79 |
| One write for each queued frame instead of one for all | 21,100, 20,700, 20,500 | 61, 51, 48 |
| No 32 KiB buffer under TLS | 18,600, 19,700, 22,100 | 51, 40, 61 |
| 4 worker threads instead of 8 | 19,900, 20,100, 20,600 | 51, 64, 51 |
| 2 worker threads | 17,100, 17,700, 19,800 | 87, 83, 68 |
| glibc malloc with high trim and mmap thresholds | 18,900, 19,400, 21,700 | 66, 74, 34 |
| mimalloc, preloaded | 19,200, 18,800, 21,800 | 58, 48, 32 |

Two choices matter: verifying small frames inline (without it the hub misses 16,000 a second), and many events for each
poll (p99 falls by 40%). The rest is within the noise, and three of those were wrong guesses of mine:

- rustls reads 4 KiB at a time, so I had put a buffer under it. It also made no difference to a bulk catch-up (1.49 to 1.72 s
  with it, 1.34 to 1.55 s without). Removed, which saves 32 KiB a connection.
- Coalescing writes cut CPU 5.7-fold in a fan-out spike, but gains nothing here: the state machine already joins a
  poll's frames, and a client has one push in flight. It stays, because it is one vectored write, and a batch's header
  and shared body are separate parts.
- A profile of a bulk catch-up showed 32% in the kernel clearing pages, and I blamed the allocator. Neither setting
  changed the time (1.43 to 1.67 s), so those are probably the page cache's pages.

## Idle wake-ups

250 idle daemons woke 27.6 times a second each, for 10 heartbeats. `strace` showed empty `epoll_wait` returns. I had
left the timer alone when its deadline moved later, thinking that an early firing was cheaper than a reset. But each
heartbeat moves the deadline, and tokio's timer wheel wakes once more on the way to each one. Its `Sleep::reset` also
postpones lazily. Replacing the timer gave **14.1** wake-ups and 0.15% of a core, from 0.23%.

## Catch-up: a retry that made it slower

In a stream of deltas, a batch's base is often in the previous frame, which is verified but not staged yet. The state
machine parks such a batch and verifies it again in a job. That looked wasteful, so the reader got a shortcut: on a missing
base, wait until earlier frames are applied, and decode again.

| `catch-up edits`, seconds | With the retry | Without |
|---|---|---|
| Hub, 40,000 pushes | 10.6, 10.4, 10.8 | 6.9, 7.3, 7.5 |
| Hub, 10,000 pushes, after delta verification was made cheaper | 2.82, 2.77, 2.81 | 1.99, 1.89, 2.05 |
| Leaf clone, 10,000 pushes | 2.09, 2.22, 1.99 | 1.59, 1.61, 1.65 |

The retry makes everything serial. Without it the reader runs ahead on independent batches, while the jobs of several
origins run beside it. I expected it to win at least on a single-threaded leaf, and it lost there too. The commit "Remove
the reader's second decode and its socket buffer" took it out.

What remains is a flat profile of about 190 µs a push. Parallelism between batches is limited, because with Zipf-distributed
files most batches depend on a recent one. The next step would be to verify a window of batches file by file; the
hottest file has 12% of the edits, which bounds the gain at 8-fold. I did not build it: at 2 TB, deltas are half an hour of a
six-hour copy.

## After a failed fsync

Exiting would be simplest, but a hub under `cluster up` has no supervisor. So the hub drops its connections, waits
for its jobs, and runs the ordinary crash recovery again with new origins, backing off up to 30 s. It does not listen
meanwhile, so clients fail over at once. The end-to-end test makes writes fail with a file size limit of zero.
A panic exits instead, since a job might still be writing.
