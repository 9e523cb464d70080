# Rebuilding and restoring a hub

## Rebuild

Each stream caught up by itself, each lane from one peer. Small commits outran the large files of their ancestors: 20,089 of 30,000 manifests were deferred at once, which by calculation is 3 GB at full size.
The status had a count of batches, and suggested `remove-hub` throughout.

| Option | Assessment |
|---|---|
| The receiver holds the lane that is ahead | Not built. It cannot tell which one is, where manifests are deferred for good |
| The sender keeps one order across lanes | Not built. One peer must then supply the whole rate, from a disk that also serves pushes |
| Each origin from another peer | Not built. Origins are interleaved in every log, so each peer would read all of it |
| Copy a peer's files | Not built. It copies that peer's damage and local notes, and cannot continue from another peer |
| **One peer divides its log into slices, and all peers supply them** | Chosen. It adds two messages, and no stored state |

The benchmark of docs/performance/cold-disks.md, with reads of 1 ms. Each run was ended after about 205 s, at the same age of the load.

| | Slices | Streams | Slices | Slices |
|---|---|---|---|---|
| Log copied | 6.2 GB | 4.5 GB | 9.8 GB | 6.6 GB |
| Rate in the last 40 s | 40 MB/s | 3 MB/s | 103 MB/s | 61 MB/s |
| Most deferred manifests | 1 | 998 | 0 | 1 |
| Anonymous memory | 610 MB | 390 MB | 520 MB | 550 MB |

Slices cost memory: a window of 64 MiB holds over a million of this benchmark's tiny records.

**Wrong guesses.**

- Streams first ran until the plan arrived. In a test with small windows, their first window alone deferred 346 of 600 manifests. A hub that is 512 batches behind now waits up to a second for the plan.
- We expected the write rate to be the limit. With 2 GB of memory it was the 3,000 reads a second for delta bases and their index pages, at about 90 MB/s: the copied log evicts them. Dropping large records from the
  cache after their flush might help, and was not tried.
- We assumed that pages stay cached from a batch's verification to its publication. A window of cold edits waits far longer than a push, and one rebuild counted 16,863 blocking reads. In another, the peers
  disconnected the hub four times. A recovering hub's flush now preloads again. One run after that, without pushes and ended after 8 minutes among the cold edits, had 141 blocking reads and no disconnection.

## Restore

A restore copied the files, and then rehashed them on one thread with 170 bytes for each artifact: by calculation half the disk's rate, and over 8 GB. Hashes of whole files in `backup.json` would
not cover older backups. But every record was hashed before its frame was written, so frames that match their CRC-32, without a gap and up to the recorded size, are the log that was verified.
Four threads check them as they copy. Only a log that fails is rehashed, since its damage may have been repaired. `backup create` makes the same check.

That restores at 99% of the disk's rate in 7 MB. The price is a 32-bit check in place of BLAKE3, and no independent recomputation of the closure. Each later read is still hashed, and `weir verify` does both.
