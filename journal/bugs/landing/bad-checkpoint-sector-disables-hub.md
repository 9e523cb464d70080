# One bad sector in the checkpoint disabled a hub

**Found by** an independent tester (a model).

When reads of the first sector of a running hub's `checkpoint` returned `EIO`, the hub refused HTTP writes and `/healthz` answered 503, although the rest of its disk worked.

**Cause.** The probe of [unreadable-disk-keeps-leadership.md](unreadable-disk-keeps-leadership.md) took that one byte for the whole device, and a quiet hub does not rewrite the file.

**Fix.** If that read fails, the probe reads the first byte of the first log file, also past the page cache. If that succeeds, the hub stays healthy and writes a new checkpoint, once until a checkpoint has been readable again.
A rewrite after every failure, without the second read, was rejected: a new file can be readable on a disk where nothing else is, and that hub would go on leading.

**What remains.** A hub on which both of those bytes are unreadable counts as having a failed disk.

**Cost.** A second read, only after a failed one. Speed was not measured.

**Test.** `leader_replaces_an_unreadable_checkpoint_and_keeps_leading` in `crates/weir-sync/tests/protocol/landing/disk_faults.rs`.
