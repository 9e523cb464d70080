# Blob deltas or whole blobs

## Problem

Agents change a few lines of files that average 25 KB, and 3,000 leaves receive each push. The target is 1.4 KB for five such edits.

## Options

`history deltas`, 1,000 commits of five edited files:

| | Record bytes a commit | Encode | Verify |
|---|---|---|---|
| Whole blobs, zstd level 1 | 30,438 | 405 µs | 162 µs |
| Deltas on the path's previous version | 1,572 | 141 µs | 131 µs |

I expected deltas to cost CPU time. They save it: reading the base and matching blocks is cheaper than compressing the file. The
price is in reads, 18 µs a file without deltas and up to 38 µs with them, which is small beside creating the file.

## Who bounds the chain

The first plan was that the writer sends a whole blob when its base is 32 deltas deep. But depth is a property of each store, since
two nodes may hold one blob in different forms, so every receiver has to bound its own chains anyway (I2). Given that, a writer's
bound would only add traffic. Writers now always send a delta, and a store keeps a local whole copy where it needs one. With those
copies and its framing, the log grows by 2.6 KB a commit when the records are 1.6 KB.

A changed chunk of a large file is a delta on the chunk that followed the last unchanged one. A test inserts 12 bytes into a 12 MB
file and writes under 1 KB. A merged file is a delta on the side that changed more lines.

## The target of 1.4 KB is missed by 12%, before framing

| Part | Bytes a commit |
|---|---|
| Five deltas | 365 |
| Their record headers: an id and a base id each | 341 |
| Manifests on their parent | 510 |
| Skip deltas, spread over all commits | 355 |

Half of it is hashes, which do not compress. No baseline rule closes the gap: on distinct files the bound is 1.9 entries written
per entry changed, and the rule in use writes 2.2 (baselines.md). What would close it is a record encoding that leaves out what
the receiver can derive: each blob's id (160 bytes), and its repetition in the manifest (160). I did not build it. Every record
would then depend on its neighbours in the batch, so the log could no longer hold the forwarded bytes as records that are
addressable and checkable one by one.
