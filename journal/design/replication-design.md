# How hubs replicate and acknowledge

## The problem

Twelve hubs all accept pushes, and each must end up with all of them. A push is acknowledged at two copies (P1), a hub may
be away for a minute or come back empty, and everyone must agree within 60 s (P5). The data is a grow-only set of 50
million artifacts. The target for an acknowledgement is 20 ms at p99, and its floor is two round trips and one fsync.

## Options

Only the last was built. The others' costs are arithmetic, except git's, which an earlier survey measured.

| Design | Steady state | After an absence | Why not |
|---|---|---|---|
| One log under consensus (Raft) | A hop to the leader, and 7 of 12 fsyncs | Log replay | A minority cannot acknowledge even with two hubs, an election stalls everyone, and the leader sends every byte 11 times. A set needs no order |
| git hooks that push to peers | A process and a connectivity walk for each peer | Ref negotiation | Measured: 6.9 pushes a second on 12 hubs |
| Announce ids, request the unknown (Fossil) | One more round trip on the critical path | Announcing 50 million ids is 1.6 GB | Needs summary artifacts, and 3,000 leaves repeat the exchange at every failover |
| Range fingerprints or a Merkle tree | Needs a push path beside it | About 6 round trips at fan-out 16 | Finds ids in hash order, so deltas come before their bases, manifests before their blobs, and reads are random |
| Rateless IBLT | The same | About 1.35 symbols for each difference | The same order problem, and encoding reads the whole set |
| **A numbered stream for each hub start, and version vectors** | The batch, once | One message of about 240 bytes, then a sequential read in log order | Chosen |

Vectors have a known failure: a restored disk reuses sequence numbers, and peers skip the new batches silently. A random
origin for each start removes it, and costs two vector entries for each restart. We kept a plain id listing as the audit
behind the vectors, since it runs only after a digest mismatch and needs no index.

## Who decides where a stream comes from

The obvious form is that the origin pushes to everyone and peers repair gaps on a heartbeat. Then the repairing peer cannot
know whether the batch is still in flight, and eleven peers may all send it. We made every stream a subscription by the
receiver, the direct one included. Normal operation, catch-up, a dead writer, a partial partition and the bulk ring are then
one mechanism with a different choice of source, and a mesh of 12 has no duplicate batch.

A mistake: a subscription through a third hub was dropped when no peer had announced more than we held. But announcements
trail the batches, so that was nearly always true. In a partial partition, 5 of 20 commits took 77 to 95 ms instead of 3.5.
A source is now kept while its origin advances, and only the first commit pays (241 ms).

## Acknowledging by id

"The peer's vector covers my batch" is not enough. A deduplicated artifact is not in the batch, and its only copy may be left
from a push that was never acknowledged. A vector also says nothing about visibility. Naming every id would be exact, but
costs 33 bytes and a lookup for each blob on each of 11 peers. The condition we send is the batch position, plus only the
deduplicated ids, plus the manifests: about 50 bytes and one lookup for a usual push.

A condition goes to a peer only after that peer was sent the batch, and only if the push is still pending. So a slow peer has
no queue of questions, without any cancel message. Any two hubs count, not necessarily the receiving one, which takes the first
hub's fsync out of the tail. HTTP pushes are the exception, because the caller reads its write from the same hub next.

## One thread

The state machine is single-threaded, so decoding, hashing and the deduplication lookups run in the connection's task. What
remains is 17 to 27 µs for each small push in four runs on a busy machine, store included, which allows 37,000 a second or more.

We expected that joining many pushes into one batch would be essential for that. It is not: with a batch for each push the same
runs took 23 to 31 µs. Most of the cost is for each record, not for each batch.
Coalescing stays because it also divides the
frames and batch entries of every receiver, which that figure leaves out. It had one side effect: a batch records one sender,
and status must name the sender of a deferred manifest. Pushes that may stay deferred are therefore not mixed across senders.

## What the simulator found

The directed tests missed all of these. Each was in recovery or restart:

- A store failure replaced the recovering state, and the hub then answered with old data.
- A hub served before its note of a finished recovery was durable. After a crash it waited for a peer that had died since.
- A recovering hub did not wait for a draining peer that held the only other copy.
- A restarted relay served nothing that it had received before. Digest reconciliation repaired its leaves and so hid the bug.

## Bytes for a small commit: missed

A commit of three lines in each of five files takes 1,630 to 1,720 bytes against a target of 1,400. One run's average:

| Part | Bytes |
|---|---|
| Manifest (about 560 for a plain delta; skip deltas raise the mean) | 962 |
| Five blob deltas | 369 |
| Their record headers, of which 320 are ids and base ids | 341 |
| Frame (7) and TLS (22) | 29 |

The protocol's share is 2%, so we tried the records. zstd on the whole push finds each blob id's second occurrence, and saves
203 bytes for 13 µs to compress and 4 µs to decompress. Level 6 saves 4 bytes more. That gives about 1,500: still a miss, and
it ends the rule that a batch is stored and forwarded as it came, so we left it out. Compression with a history for each
connection would also remove the repeated entries of skip deltas, but a hub would then compress each batch 250 times. Short
base ids would save 120 bytes and need a prefix lookup with a fallback. We built neither.
