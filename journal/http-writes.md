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
