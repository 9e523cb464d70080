# What an HTTP write promises, and how it streams

## `visible` means visible on two hubs

The HTTP API acknowledges incomplete manifests, so the obvious handler pushes with "durable on two hubs" and then reports the local
state. That has a hole. An earlier upload that timed out may have left the only copy of a blob on this hub. The manifest is then
visible here, the client is told so, the hub dies, and the manifest is deferred everywhere else.

| Design | Result |
|---|---|
| A. One push, then report the local state | The hole above. Not built |
| B. One push, then a second that requires visibility on two hubs | Correct. The second needs no fsync, but costs a round trip and verifies the manifest again |
| C. Check the references first. If all are closed or in the request, one push that requires visibility; otherwise B | Chosen. Closure only grows, so the check cannot go stale |

I built B first, and guessed that the second round would not matter. The status page showed otherwise: seven check-ins gave a push
rate for thirteen. The commit "Acknowledge a complete HTTP check-in in one round, and bound missing lists" is C, and its parent is B.
They ran alternately, three times each, on the hardware of docs/performance/http.md.

| | B | C |
|---|---|---|
| Check-in of five files, p50, ms | 1.57, 1.68, 1.56 | 1.30, 1.45, 1.40 |
| The same, p99, ms | 2.75, 2.70, 2.46 | 2.62, 2.45, 2.53 |
| Check-ins a second, 64 clients | 8,390, 8,330, 8,570 | 10,180, 9,690, 10,540 |
| Full manifest of 60,000 files, p50, ms | 173, 180, 186 | 199, 165, 175 |

C gains 11% at the median and 21% in throughput on loopback. Between machines it saves a whole round trip. The full manifest is over
the 4 MiB of one group, so it takes path B in both. A bare blob, with no manifest to link, takes 0.97 ms.

## No thread waits for a client

The chunker and the `tar` crate take `Read` and `Write`. The short way to use them is a blocking thread for each request, bridged to the
socket. Then a few hundred slow downloads would occupy the runtime's blocking pool. I rejected that without measuring it.

- **Downloads** are iterators that yield about 1 MiB a step. A step runs on a blocking thread only when the socket has taken the previous
  piece. The archive is written with `tar::Header` alone, because `tar::Builder` cannot be suspended within a file.
- **Uploads** buffer 12 MiB, and cut only the chunks that have 4 MiB, the largest chunk, after their start. A content-defined boundary
  depends on nothing further, so the id equals that of a commit however the body is divided. A seeded test checks that. Three windows
  are in flight at once.
- **Event streams** hold a timeline position, not a queue. A broadcast channel would have to drop events or grow.
- HTTP work may use 64 blocking threads, and request bodies 1 GiB. That budget counts the bytes of the bodies; parsed JSON and its records
  take a multiple of them, which I have not measured.

One run of 6 uploaded 1 GB in 4.9 s, against 2.4 to 2.8 s for the rest. It was the first run on a fresh disk, and I did not find the cause.

What this leaves: an archive is read by one thread at a time, at about 32 µs a file, and a chunked file in it is read twice, because a
tar header needs the length and a chunk list has none. The API is not on the handoff's path, so I stopped there.

## Smaller decisions

- **`PUT` refuses a body over 4 MiB.** The id of a large file is known only at its end, by which time its chunks are stored. Checking first
  would need a spool file, and a wrong hash must store nothing.
- **Entries may carry their content.** Python's standard library has no BLAKE3, so a batch push that needs ids would need a round trip for
  each file first.
- **Unknown fields and parameters are refused.** Ignoring `baselin` would store a check-in that deletes every other file, and ignoring
  `dryrun` would store a dry run. Neither can be undone in a grow-only repository.
- **A refused upload is drained for 10 s.** Closing a socket with unread input resets it, and a client that is still sending would see a
  broken pipe, which looks retryable, instead of the 413.
- **The status page uses Basic authentication and no script.** A token in the URL ends up in logs and history. A login form needs cookies
  or a script that holds the token, next to users' text. Browsers attach Basic credentials to cross-site requests, so only `/` accepts them.
  The first screenshot showed long branch and author names pushing the time column out of the window; no assertion had noticed.

## Who chooses the baseline

The guide told clients to name the parent as the baseline and to send a whole tree every 64 check-ins. Our own example client did only the
first. With 10,000 such check-ins, the first read of a file took 81 ms against 2 ms at 100, and `git export` of the chain took 18 s.

| Option | |
|---|---|
| Refuse a chain past a length | A manifest may arrive before its baseline, so the hub cannot always know |
| Rewrite the baseline silently | The id would no longer follow from the request, which dry runs and children sent first rely on |
| `"baseline": "auto"` (chosen) | The hub runs the code of `weir commit`. That depends only on the header and the tree, so a retry at another hub gets the same id. It needs visible parents |

## The memory of request bodies

A body first reserved its announced length, or 128 MiB if it had none, from a pool of 1 GiB. That cannot deadlock, but eight uploads of one
byte each made every other write fail after 20 s. A body is now charged for what has arrived. Partial bodies could then fill the pool and
wait for each other, so one at a time may finish outside it, and one that stalls for 2 s while the pool is empty is ended. Wire frames use the same code.

Bytes were also the wrong measure: 35 MiB of tiny blobs took a hub to 2.2 GB. The dry run built a JSON tree of its response, which it no longer
does. The rest is a few hundred bytes for each element, whose text can be three. A limit inside the parser would need a counter that all nested lists
share, and could not wait for memory. So a scan counts the objects and arrays first, refuses more than 1,400,000, and charges 512 bytes for each.
Just under that limit, a dry run takes a hub to 469 MiB with blobs and to 727 MiB with manifests (one run each).

## Landing a write

A write to a protected branch requests the landing of each manifest that has no child in the same request. Landing every one would land a
commit that the same request closes, and the intermediate states of a chain.

A deferred write must land later, when its request is long over.

| Option | Result |
|---|---|
| A task that waits for each manifest | A restart forgets it, and the manifest silently stays a fork |
| The leader lands every new head | A leaf's background push must never move a tip |
| Mark the manifest with a header | Changes its id, so a retry across an upgrade would store it twice |
| A note in the store for each | Notes cannot be deleted, and every checkpoint copies them all |
| **A file of ids on the hub that took the write** | Chosen. It is synced before the response. If that disk is lost, the manifest is a fork until the write is repeated. [Peers now store the ids too](../bugs/administration/removed-hub-drops-deferred-landing.md) |

## A branch's events

The position in the tip log was the obvious cursor, but the log is compacted, and a hub that catches up skips tips. Each tip's first-parent chain
contains the tip before it, so that chain is the same on every hub and needs no state. The price is that a landing which moves the tip over three commits gives three events.

## Ranges

A chunk list holds no lengths. Reading them from the records' headers would be cheap, but they are not hash-checked, and a wrong one would shift
every later byte of a successful response. So the first range of a file reads all of it, and the hub keeps the layouts of the last 32 files.
