# Damage that nobody was told of

## Problem

The store repaired whatever it knew to be damaged, but it learned that only from a read or from the scrub, whose pass over 2 TB takes 11 days.
Trying real disk faults showed five ways in which a node went on as if it were whole, or did not go on at all.

## A missing segment

A hub started without a log file of over 40 MB, served, and would have confirmed pushes of artifacts that it lacked.

| Option | Result |
|---|---|
| Look for gaps in the segment numbers | Wrong: a pre-written segment that the log has passed is removed. It also misses a truncation |
| Compare each log file with its summary | Reads every summary, since only its last frame gives the size, and misses the loss of both files |
| **Keep each file's size in the checkpoint** | Chosen: one `stat` for each segment at a start, and a scan of the index only if one is short |

If the last file is the short one, the log continues in a new segment. A write at the old offset would have restored the size, and hidden the hole from the next start.

## A verification that told no one

`weir verify` reported damage, and the running hub did not know of it. It is another process, without a token, so it leaves a file. My first design
listed the damaged artifacts. But a verification reads only the log, so it cannot name the artifacts of a frame that both files have lost. The file lists
frames, and the node scrubs those first, which covers both cases with no new repair code. The same thought showed that a lost frame was a violation only if
it left a gap in a stream; now any unsettled one is.

A leaf without a daemon forgot damage with each command. New damage now starts a checkpoint, each time the count doubles.

## An unreadable page after the last frame

In one leaf, a bad sector in any of 27 of 121 pages kept the store from opening, since recovery reads the pre-written zeros and passed on every error.
That rule had a reason: an error that is taken for a torn write truncates durable frames, and a device that fails every read would lose its whole log.
Retrying alone does not tell the two apart. A page counts as bad only if it fails three times while an uncached read of another page of the file succeeds in between.

If a frame could start in that page, nobody can tell whether one did. The store reports a loss, so that the node catches up before it answers. It continues in a new
segment, 4,096 positions later, so that a frame that becomes readable again cannot collide with new ones.

## A leaf that showed less than before

After a frame was lost in both files, a leaf listed a part of its history with exit status 0. The store reported the loss, and only hubs acted on it. A leaf now notes it,
and is `recovering` until it has pulled. Refusing queries would have been enough for P3, but without a daemon no retry would ever succeed, so the command connects and waits.
That pull first had the request id `u64::MAX`. The state machine's tests passed and real leaves failed: their driver gives its last flush that id, so each exit ended the recovery.

## Acknowledgements that were no longer true

After the hubs were restored from a backup, `weir push` exited 0 from its memory of an acknowledgement. These were compared by counterexample.

| Option | Result |
|---|---|
| Push the checked-out manifest again | Misses other branches and `blob put`, and adds up to megabytes to the log with each `push` |
| A restore counter in the handshake | Misses the loss of both hubs of a push, where nobody restores |
| Compare version vectors | A hub that merely lags looks the same, and the leaf cannot tell which of its writes a vector covers |
| **Ask for the last artifact of the latest writes** | Chosen. A backup lacks a suffix of them, so the leaf goes back until a page of up to 16 is present |

It runs once for each connection, beside the first push, and a lagging hub costs only the writes that it lacks. Asking about the one latest write is not enough, and
the recorded prefix must not advance meanwhile: a new write that the restored hubs acknowledge would otherwise hide the older ones. The price is that `weir push` needs a hub
even when it has nothing to send.

"A backup lacks a suffix" was wrong. Another leaf may have pushed the same blobs since the restore, and a backup can hold small writes without an earlier bulk one. A whole
page of present writes then hid an absent one, and `weir push` succeeded. The consensus epoch would reveal a restore, but only once a group has been rebuilt. So the rejected
vector came back, as a bound on the audit and not as its verdict: every 32 acknowledged writes the leaf records its hub's vector with the end of the acknowledged prefix, which
says which writes the vector covers. The audit may stop only within that prefix, and only if the new hub's vector includes the recorded one. Otherwise it checks every write.
A reconnection after 1,000 writes costs under 2 KB, where their references alone are 33 KB. A hub that lags behind the recorded vector costs one full audit, and no wrong answer.
